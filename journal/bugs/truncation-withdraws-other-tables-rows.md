# truncation-withdraws-other-tables-rows

Status: fixed
Rank: 2

If several tables shared a topic, truncating one withdrew the rows of all, in silence. Release 0.3.0 did not have this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

A truncation took the topic for the table.

## The fix

A place has a hash of Debezium's `name`, `db`, `schema` and `table`, and a truncation spares the values of other tables. A duplicate gives its place to a value that has none, or one
under another name. So a snapshot, or a second reading after an upgrade, tells a truncation whose rows they are.

## The test

`EventsTest.truncationSparesTheOtherTablesOfItsTopic` and `PlacesTest.duplicateGivesItsPlaceToAValueThatHasNone`.

## The cost

5 bytes a place. No event says that a table was renamed, so a truncation [may have to ask](truncation-spares-renamed-table.md).

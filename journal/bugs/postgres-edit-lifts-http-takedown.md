# postgres-edit-lifts-http-takedown

Status: fixed
Rank: 2

A takedown that was sent over HTTP to a group of a PostgreSQL table was answered `applied`, and the row's next edit lifted it.

## Who found it, and how it showed

A model that wrote none of the code, with a real server. The item answered 404, and was served again after an edit of its title. The manual only advised against such writes.

## The cause

The [same fault through Debezium](debezium-edit-lifts-http-takedown.md) was fixed only there. PostgreSQL's connector takes a new snapshot above any version from elsewhere, which replaces the value.

## The fix

A table's group that can hide items takes no live write over HTTP but a delete. A second source for such a group was refused already.

## The test

`TableWritersTest.noTakedownIsTakenThatAnEditOfTheRowWouldLift`.

## The cost

Such takedowns need a group of their own. As for Debezium, the refusal begins with `upgrade finish`.

# older-version-lifts-takedown

Status: fixed
Rank: 2

An older write won against a version that looked like PostgreSQL's, which lifted a takedown or revived a deleted item.

## Who found it, and how it showed

A reviewer, a model that wrote none of the code, on a real node. It also saw in the rules that a delete without a version gave its tombstone that shape, so that a creation at `[8, 5]` beat `[8, 2000000]`.

## The cause

`FormerTables` lowered any version of three parts with a large second one, in any group with a lookup or a topic, whether or not PostgreSQL had ever filled it.

## The fix

The configuration records which groups PostgreSQL has filled, and a cell records that it has been taken over. See [rising cells](../rising-cells.md#a-group-that-leaves-postgresql).

## The test

`FormerTablesTest.olderWriteLosesToAVersionThatOnlyLooksLikeATables` and `tombstoneOfADeleteWithoutAVersionKeepsAnOlderCreationOut`, which fail under the edition of 0.6.0.

## The cost

On a cluster that was restored, or whose configuration was changed before 0.7.0, such an older write is answered `invalid` and not `superseded`.

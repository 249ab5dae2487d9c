# partitioned-table-never-changes

Status: fixed
Rank: 1

Through Debezium, a partitioned table of PostgreSQL was loaded once, and its changes never arrived.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium and a real database.

## The cause

The snapshot reads the parent, but by default PostgreSQL publishes each change under its partition's name. Neither the topic nor the connector's settings show that a table is partitioned.

## The fix

A new source needs a login. `PostgresTables` asks under which name each partition's changes are published, and whether the connector sends that name to the source's topic.
The same rule finds unlogged tables and those that the publication lacks. A new source is refused with the `ALTER PUBLICATION` that mends it, and a running one gets a gap.

## The test

`DebeziumListTest.postgresShapes` sees the refusal, applies the remedy, and then sees a takedown and a delete arrive.

## The cost

A source that has no `database` still cannot see it. `status` notes that such a source is unchecked.

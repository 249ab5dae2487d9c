# migration-without-events-leaves-old-values

Status: fixed
Rank: 2

Through Debezium, a migration that rewrote a column left the old values served for good.

## Who found it, and how it showed

A model that read the manual against PostgreSQL's behaviour.

## The cause

`ALTER COLUMN ... USING`, a new column's default and a renamed label change rows with no event.

## The fix

The comparison writes the new values. It starts within five seconds of a change in the table's file, or in a mapped column's type or labels. See [the comparison](../comparison-with-the-database.md).

## The test

`ComparisonTest.migrationThatRewritesAColumnIsFollowedAtOnce`.

## The cost

Each such source keeps one connection, and asks the catalog every five seconds. `VACUUM FULL` and a new partition also start a comparison.

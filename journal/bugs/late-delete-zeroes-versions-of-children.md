# late-delete-zeroes-versions-of-children

Status: fixed
Rank: 2

With MySQL or MariaDB, a child could stay for good in an item that it had left, or go back to an older value.

## Who found it, and how it showed

`DebeziumTrial` on MariaDB ended with such a child once. A replay of its events, with random delays around staging, did so in 2 of 50 runs. Another run of the trial showed a child going back, and it is inferred that this had the same cause.

## The cause

[`FormerTables`](children-of-former-table-beat-topic.md) tells the PostgreSQL connector's versions by their shape, and lowers them when a writer of another shape comes.
MySQL's have that shape too, once a file of its log is over 1 MB. The version of a delete in a file's first megabyte passed for another shape.
If its copy reached an item after a later one, the list's versions fell to 0. Any late copy then beat its child's newer value or removal.

## The fix

Such a delete's version counts as MySQL's others do. It remains a guess by shape, since a list does not record which connector wrote it.

## The test

`VersionUnitsTest.lateDeleteInMySqlsLogLowersNoOtherChild`.

## The cost

None.

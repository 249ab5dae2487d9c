# audit-of-large-table-takes-a-year

Status: fixed
Rank: 2

The audit of a PostgreSQL table read 20 values a second, so a pass over 900 million rows took over a year.

## Who found it, and how it showed

A model that read the manual.

## The cause

The rate was a constant.

## The fix

Unless the source names a rate, it follows the number of items and the planner's estimate of the table, so that a pass takes about half a day. See [the comparison](../comparison-with-the-database.md).

## The test

`PostgresAuditTest.rateFollowsTheSizeOfTheTable`.

## The cost

A table of over 400,000 rows is read faster than before. One thread does it, and whether that reaches the 42,000 values a second of 900 million rows was not measured.

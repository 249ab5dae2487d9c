# renamed-source-respells-ids

Status: fixed
Rank: 2

If a PostgreSQL source got a new name together with a second `citext` table, its items were renamed with no question asked, which lifts their takedowns.

## Who found it

A model, by reading the fix of [second-citext-table-lifts-takedowns](second-citext-table-lifts-takedowns.md).

## How it showed

In a test, the renamed source ran on where the same change under the old name stops it.

## The cause

`IdSpelling` kept its record under the source's name, and a name with no record took whatever its tables called for.

## The fix

The record names the source's groups. A source with no record starts from that of the last source which fed one of its groups. The spellings of parents go by their
group's name too, since a restore may change its id.

## The test

`PostgresCaselessIdTest.renamedSourceRenamesNoItemUntilTheOperatorAgrees`.

## The cost

Moving a table with a caseless id to a source of its own may stop that source too, until the operator agrees.

## What remains

Data and backups of 0.3.0 have no record. Its rule of spelling is the same, so ids change only if the tables change before the first start of 0.4.0.

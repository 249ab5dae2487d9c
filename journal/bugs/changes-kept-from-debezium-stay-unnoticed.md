# changes-kept-from-debezium-stay-unnoticed

Status: fixed
Rank: 1

A takedown or a delete that never reached Debezium's topic stayed served, in unmarked replies.

## Who found it, and how it showed

A model that listed what the manual only described: cascades, skipped changes, lossy failovers and sessions that turn the log off.

## The cause

The topic was taken for the table, and no audit covered a Debezium source.

## The fix

Ids and hiding fields are compared often enough that such a change takes effect, or names its source, within five minutes. All fields are compared daily. See [the comparison](../comparison-with-the-database.md).

## The test

`ComparisonRandomTest`, and `ComparisonTest.onlyAYesLiftsWhatTheTableContradicts`.

## The cost

A reading of all ids every 100 seconds. A table that takes over two minutes for that needs a longer `compare_hiding_seconds`.

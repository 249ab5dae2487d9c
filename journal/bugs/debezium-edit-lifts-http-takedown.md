# debezium-edit-lifts-http-takedown

Status: fixed
Rank: 2

An unrelated edit through Debezium lifted a takedown that had come over HTTP.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it once on release 0.6.0. The manual described it.

## The cause

Without a `version`, the positions in the database's log order the group, and each new change replaces whatever is stored.

## The fix

Such a group takes no live write over HTTP but a delete, and no second source of another format. Imports go on, since their rows are ordered by a fence.

## The test

`EmptyTakedownsTest` sends both kinds of write, and `GroupWritersTest.secondWriterNeedsAVersionInCommon` has the sources.

# sweep-passes-waiting-delete

Status: fixed
Rank: 2

A sweep reported a takedown as standing while its delete was waiting, and the letter stayed. After a truncation the delete was refused too, so the item stayed hidden.

## Who found it, and how it showed

`DebeziumTrial` on PostgreSQL ended with that letter twice: with seed 9 and all faults, and in CI with seed 1. Neither run's order of events is known, so it is inferred that they met this one.
The refused delete was found by reading, and then shown by the test.

## The cause

A takedown's delete waits in `MovedRows` for an insert that would make it an update. That takes two seconds, or 30 more than an outage of Kafka Connect.
Its row is withheld meanwhile, so the reader tells the sweeper that all is staged. The sweep then found a takedown without a row.
A truncation marks such a cell with its own place, which refuses every earlier event.

Nothing ever removed the letter. So it also stayed if the delete came after a snapshot's sweep, or if a takedown was written between a sweep's two readings of a cell.

## The fix

The reader names the rows whose deletes wait, in `MovedRows` or behind a snapshot, and every sweep leaves those to the stream. No offset is committed past such a delete, so a crash does not lose it.
To have the sweep wait instead would keep truncated rows served, or searches closed, for as long as Connect is down.

A letter now lasts only while its takedown stands without its row. The sweeper looks at 500 of them a second, and removes the others. That includes the letters of earlier releases.

A delete that a late partition brings only after a truncation's sweep is [still refused](../late-partitions.md), and its letter stays.

## The test

`StandingTakedownsTest`. A stand-in for Connect reports a failed task, which keeps the delete waiting until the sweep is over. No test has deletes that wait behind a snapshot.
One run that was not kept as a test had 28 MB of deletes before a truncation, more than may wait in memory, and 700 letters. It ended right.

## The cost

A source that has such letters reads up to 500 of them, and their rows, each second. A reader of takedowns waits for staging when a delete's wait ends.

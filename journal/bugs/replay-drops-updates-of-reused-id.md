# replay-drops-updates-of-reused-id

Status: fixed
Rank: 2

A plain replay threw away the updates of a reused id, so `--as-new` served the row as it was inserted.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The outcome `deleted` counted as done, unless the letter's reason said that it was a refused row.

## The fix

A replayed change that a tombstone refuses is judged as in the stream, and kept as a refused row. A creation above the tombstone now starts its item
in a plain replay, as it would have in the stream.

## The test

`ReplayTest.plainReplayKeepsTheUpdatesOfAReusedId`. The case's script waits for a consumer group that has members, and the connector no longer joins
one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

None.

# truncation-overtakes-insert

Status: fixed
Rank: 2

A row that was inserted just before a truncation stayed served, if its event reached its partition after the sweep.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released, while it looked for others of the kind of [sweep-overtakes-snapshots-rows](sweep-overtakes-snapshots-rows.md). It was shown with made-up events only.

## The cause

The sweep waited for what the other partitions held when the truncation was read. A producer writes its partitions in no common order, and staging knows nothing of an id that it has never seen.

## The fix

A second sweep after ten seconds only narrowed it, and is gone. The truncation is now a durable floor of its table, which every reader checks and a backup holds.
An event under the floor is staged and withdrawn in one step. [Late partitions](../late-partitions.md) has the options.

## The test

`KafkaTruncationTest.earlierRowThatComesAfterTheSweepAndARestartIsNeverServed`, and `SpreadReadingTest.noReaderServesARowFromBeforeATruncationThatIsLongDone` for lent partitions. Both failed without the fix.

## The cost

With several partitions, a truncation's sweep starts up to a second later. A reader of a lent partition asks the control group once each time that it passes the end that it knew.

# truncation-overtakes-insert

Status: open
Rank: 2

A row that was inserted just before a truncation stays served, if its event reaches its partition over ten seconds late, or is late while the connector restarts.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released, while it looked for others of the kind of [sweep-overtakes-snapshots-rows](sweep-overtakes-snapshots-rows.md). It was shown with made-up events only.

## The cause

The sweep waited for what the other partitions held when the truncation was read. A producer writes its partitions in no common order, and staging knows nothing of an id that it has never seen.

## The fix

It is only narrowed. A truncation in a topic with several partitions is swept again after ten seconds. That is kept in memory only, so a connector that restarts in those seconds, or a producer that stalls for longer, can still leave the row.
A floor for each table that staging checks with every event would close both holes.

## The test

`KafkaTruncationTest.earlierRowThatReachesItsPartitionAfterTheSweepIsWithdrawnToo`, which failed without the fix.

## The cost

A second pass through the group for each truncation.

# reads-go-back-by-outside-clocks

Status: fixed
Rank: 2

Behind a snapshot a row could show an older change, if the database's clock was ahead of Kafka Connect's, or its partition began with a later snapshot.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

Only Connect dates the reading of a row, and only the database dates a change.

## The fix

A partition that is added takes its topic's first position, so its first snapshot counts as a later one.

Every event has a time of each clock, and the database's is the earlier moment. `ClockLead` keeps the most by which that was ahead all the same, with up to 1.5 s for the event's delay, and the reading of a row is dated so much later.
The lead is in the bookmark, under a key that 0.5.0 ignores. It is dropped once a day's events have not shown it.

The measure needs one event of the source that came without delay: a change of a stream that was current, or a row from the start of a snapshot. A source that has never read either measures too little.

## The test

`DebeziumSnapshotsTest.changeBehindTheSnapshotOfAnAddedPartitionWaitsUntilConnectHasCommitted` and `olderChangeWaitsThoughTheDatabasesClockIsAhead`.
The second was rewritten. Its database was a minute ahead in a change and not in its snapshots, which the same clock dates. Its events were thus those of a true later change, and no fix could pass it.

## The cost

A change whose snapshot holds a lost edit waits up to 1.5 s longer if the database is ahead.

# new-leader-stalls-on-backlog

Status: fixed
Rank: 3

A member that was handed the leadership before it had applied its log stalled its node, which was taken for dead.

## Who found it, and how it showed

A model saw it on real machines with 7.1 million items, before 0.5.0 was released. An emptied node got a copy of the store, and then 250 s of log at once.
Its match index was current, so it was promoted, and 2 s later it was handed the leadership. Most of that log still waited in `CommittedEntries`.
A new leader applied what waited without reading ahead. That made 704,717 cold reads on the loop, and the node stalled for 44 s and again for 8 s.

## The fix

A member has a backlog while more than 32 committed entries wait. It says so in each acceptance, and its leader does not choose it as a successor, so no write pauses.
If the backlog comes after the choice, the member ignores the call to take over. The old leader's writes then pause until the handover times out, as when that call is lost.
The number 32 is a judgement, and was not measured.

That first mend left elections alone, so such a voter could still win one and stall. Three rules now cover them:

- A new leader goes on reading ahead, as a follower does, and serves once nothing waits. So its loop never reads for a backlog.
- A voter with a backlog stands for election after the others. It still stands, so no election can hang on this.
- A winner with a backlog hands over as soon as another voter is ready. It can win because only it has the newest entries.

If every live voter has a backlog, the shard takes no writes until one has applied its own. The node's other work goes on meanwhile.

A member with a backlog could also refuse entries, which was not built. With another voter down, every write would then wait for that member's reads.

## The test

`BacklogTest`. Its tests of handovers and of elections each failed before their mend. The last shows that members with a backlog still commit and elect.
The case was not rerun on real machines.

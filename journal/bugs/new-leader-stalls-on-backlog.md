# new-leader-stalls-on-backlog

Status: fixed
Rank: 3

A member that was handed the leadership before it had applied its log stalled its node, which was taken for dead.

## Who found it, and how it showed

A model saw it on real machines with 7.1 million items, before 0.5.0 was released. An emptied node got a copy of the store, and then 250 s of log at once.
Its match index was current, so it was promoted, and 2 s later it was handed the leadership. Most of that log still waited in `CommittedEntries`.
A new leader applies what waits without reading ahead. That made 704,717 cold reads on the loop, and the node stalled for 44 s and again for 8 s.

## The fix

A member has a backlog while more than 32 committed entries wait. It says so in each acceptance, and its leader does not choose it as a successor, so no write pauses.
If the backlog comes after the choice, the member ignores the call to take over. The old leader's writes then pause until the handover times out, as when that call is lost.
The number 32 is a judgement, and was not measured.

Two other ways were weighed, and not built:

- A new leader could go on reading ahead. It would then lead for 40 s without serving.
- A member with a backlog could refuse entries. With another voter down, every write would then wait for that member's reads. One append can also bring 1,024 entries, so the bound would be loose.

## What remains

Elections are unchanged, so none can hang on this rule. If the leader dies or stops while a voter has a backlog, that voter can still win, and then stalls as before.

## The test

`BacklogTest`. Its two tests of handovers failed before. The third shows that members with a backlog still commit and elect.
The simulator passed 30 seeds each of `random`, `snapshot`, `power-cut` and `one-down`. The case was not rerun on real machines.

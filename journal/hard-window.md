# A shard takes only what its index has shown that it can serve

## The problem

`LiveWindow` only slowed live writes until the backlog was a second late, and an entry took a MiB whatever the window was. So a shard acknowledged 40,000 dear edits within a second.
One quick release could widen the window without a limit, and idleness never narrowed it. Commit `63db10ec` holds that design.

## The rule

Of each group's changes, as many may wait for the cut as were served in the last second. Nothing is extrapolated, so the window at most doubles with a release, and it closes when a group falls quiet.
All groups share a trial of 1,000 changes on top. That falls to 100 if a full trial is served late, or if a search node has many shards.

| Choice | Why |
|---|---|
| By group, and not by a model of costs | A new title makes the index redo the item's description, but a leader's row does not hold the sizes of large values. A wrong guess in either direction lets cheap changes earn room for dear ones |
| Live changes of a group with text or vectors earn at most 3,000, and less on a node with many shards | The first build had no such bound, and [counts earned room for titles](bugs/counts-earn-room-for-title-edits.md) of the same group |
| The leader cuts a request | One request can hold 15,000 edits. The rest is answered as after a full log entry, which gateways of 0.5.0 also send again at once |
| Lines that change nothing earn nothing | They cost the index nothing. Their pieces do not count towards a request's 16, or a sender that repeats whole requests would never reach the end |
| Live writes, fan-outs and bulk rows have a window each | Otherwise a load would shut live writes out, and a flood would starve fan-outs |
| The assembler says whether a replica is at work | Time cannot tell a slow index from an outage. In an outage, or after 1.5 s without a word, the trial is 10,000 |
| Sixteen changes pass a full window between two releases | At first a small edit was throttled behind its sender's one large write, which failed `ChildrenApiTest` on busy cores. The tests' `Caller` now also resends lines that came too fast for the index |
| Takedowns and deletes pass a full window | Past their share of 4,096, those without text go on until the cut is a second late. Those with text take turns, since drafts look like takedowns |

## What the cases gave

One run each, on four cores. The figures for 0.5.0 are the testers'.

| Case | 0.5.0 | Now |
|---|---|---|
| A takedown after 40,000 title edits | Served for 5.6 to 10 s | 0.1 s |
| An edit beside 48 senders of long texts | 9.2 to 10.6 s | 2.0 s |

## The cost

Senders are throttled sooner. A large write to an idle shard takes one round for each doubling. The leader decodes each batch once more.
Bulk rows of a group with text or vectors may earn only twice what live ones do, so a load has a shallower queue. None of this was measured.

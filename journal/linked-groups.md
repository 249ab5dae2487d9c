# Linked groups: one write that reaches 150,000 items

Bans and equal values have [rules of their own](fair-waits.md) from 0.5.0.
Release 0.4.0 changed what this says of owed parents, of a second rename and of the wait for a link: see
[links-that-return.md](links-that-return.md).

## The problem

A creator is renamed or banned. All their items, in every shard, must follow within 5 s, through
crashes, while items are created or moved between creators, and without delaying an unrelated takedown.

## Options (weighed, not built, except the last)

| Option | Cost |
|---|---|
| Join at query time against a table of parents on every node | No fan-out at all, but the creator's name could not be matched and scored with the item's own text, and every node holds every parent. |
| The gateway writes the parent to every shard | A gateway that dies half way leaves shards disagreeing for good, with nobody who knows. |
| Update all items in the step that applies the parent | Atomic, but 50,000 rows in one entry and one generation stand in front of every takedown. |
| **One home row, a durable "not yet spread" key, and paced rounds** | Chosen. |

Only that key is durable. The places reached are in the leader's memory, and a new leader starts over
and skips the items that have the value. That removed a cursor to store in each shard, and with it the
question of what a second rename does to a half-finished first: it just restarts the round.

## The race that shaped the rules

An item's link is indexed in the step that makes its cell owed, and the parent is read afterwards. So a
parent's change is either seen by the read or finds the item in the index. That leaves two late messages:

- A spread from a deposed leader, older than the link, must not answer the debt.
- A read taken before a change must not answer the debt after that change's spread has passed by.

Letting a spread answer debts loses to the first; letting it skip owed cells loses to the second. So a
spread leaves an owed cell owed, and only raises a floor in it. An answer below the floor is ignored, and
the resolver reads again. The floor is the parent row's sequence, not its version, because a stream
write that wins a tie with a bulk row changes the content at the same version.

An answer also names the owed version. Checking the parent's id is not enough: an item can move from A
to B and back to A while a slow read of A is in flight, and miss A's change in between.

## Waiting for it

The sequence at which a fan-out will end is unknown when the write is acknowledged. Holding the
acknowledgement back would tie a source's throughput to its largest creator. Instead the token names the
parent's home shard under a second number. A query that waits for it first waits until that shard has
spread everything up to the sequence, and then for an ordinary fence across all shards.

## Measured

`bench --items 200000 --rate 4444 --queries 50 --scenario ban`, with 150,000 items of one creator, on
three nodes of two cores of a busy machine. Each row is one run; the last two had `--warm-up 35`.

| Run | Fan-outs | Median | Slowest | Takedowns meanwhile, p99 |
|---|---|---|---|---|
| `ban` | 6 | 2.8 s | 3.2 s | 698 ms |
| `ban`, after the bulk pacing was tuned | 5 | 1.9 s | 3.7 s | 436 ms |
| `ban-with-crash` | 1 | | 4.4 s | 632 ms, and one of 5.6 s about when the node came back |

That is inside the limit of 1 s for other changes, and far from the goal of 100 ms for takedowns.

## One cut link

With one link cut, a ban took 5.8 to 6.8 s while other changes took 0.5 s. A call that failed was sent again by way
of a follower, but nothing was remembered, so each call first waited out its timeout at the dead link. That is 3.6 s
for a round of a fan-out, and a shard's rounds follow one another. A change that came during one round waited for two.
The test's creators are small; one with 150,000 items would have needed some 50 such rounds.

A shorter timeout would give up rounds that rightly wait for the pacer. So `Detours` tells slow from silent: a call
that is 200 ms old has its node probed, and while a node is silent, calls go round at once.

Each row is one run of `faults --fault cut-one-link`, on a machine that other work shared.

| Build, seed | Machine's load, of 32 cores | Slowest change of a creator |
|---|---|---|
| 0.1.0, 1 | not noted | 5.8 s, acknowledged 4 s into the cut |
| With `Detours`, 1 | about 90 | 4.1 s, acknowledged about when the link was cut |
| With `Detours`, 2 | about 30 | 2.0 s, acknowledged before the cut |
| With `Detours` and the check's connectors, 1 | 40 to 50 | **Failed**: 6.9 s, and 10 s for Kafka's group |

In the failed run the median acknowledgement took 1.5 s and live writes were throttled from 4 s before the cut until
8 s after it healed. So the cluster was overloaded with or without the fault, and the run shows neither that the fix
is enough nor that it is not. `RoutingTest` shows in simulated time that only the first call waits.

## Parents behind a lookup

A linked group could not have a lookup, so a service that sends only "creator 9 is at version 4" could not ban anyone.
Three things were missing:

- No list held an announced parent. Adding one to the stored debts would have left the parents that were owed before
  the upgrade out of its counts. But the waiting items are already a durable debt, and their resolver reads the
  parent anyway. So each leader keeps the owed parents that it has seen in memory (`OwedParents`).
- The waiting items are bulk debts, which have no age. So a parent whose value never came hid its items while
  `owed_ms` stayed 0 and status said healthy. Its age now counts.
- The wake-up of the resolver took a parent's token number for a shard number.

## An import outran its links

Found by hand: 300,000 items of two creators were imported, and the command said that they were searchable. Seven
seconds later over 50,000 were still hidden, because their parents had not been read, and a ban's token did not cover
them either. A resolver answers 512 debts a round trip, and nothing held bulk rows to that pace.

Now bulk rows wait while a shard has more than 4,096 such debts and is working them off. And a token is extended over
the answers to the links that were set before it (`LinkWait`). The debts have no index by sequence, so the resolver
reports the sequence at which its last whole turn through them began.

A kind of token of its own for such writes would have spared other tokens a round trip, but the writer does not know
whether it changed the link. Holding the acknowledgement back would have halved every connector that creates items.
The wait gives up after 2 s, since a query with an old token must not need staging to be up.

The same import then took 13.8 s for 11.2, and all 300,000 items were visible when it returned.

## Measured again

`bench --items 200000 --rate 4444 --queries 50 --warm-up 25 --seconds 25 --seed 71`, on three nodes of two cores of a
busy machine, each once, before the last change above. Every check passed.

| Scenario | Result | Freshness p99, worst source |
|---|---|---|
| `ban` | 14 fan-outs to 150,000 items: median 1.8 s, slowest 2.3 s | 347 ms, for takedowns |
| `ban-with-crash` | 3 fan-outs, slowest 5.6 s | 1,339 ms |
| `reindex` | 13,500 items/s; the first load made 7,900 | 391 ms |
| `reindex-with-crash` | 3,800 items/s; the first load made 6,800 | 1,187 ms |

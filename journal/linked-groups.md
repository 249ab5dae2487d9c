# Linked groups: one write that reaches 150,000 items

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

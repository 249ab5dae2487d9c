# One account of room

## The problem

Five classes spent 919 lines on whether a write fits. A node sent two messages, one for shortages and one for allowances, with two budgets and four flags between them. A write
went from `Room` to `Allowances` and to the leader and back, and the same question had three answers: for changes, for copies of parents, and for the answers to links.
Six bugs had been mended there by adding a case. One was still open: takedowns of unknown ids always passed, so they could grow a full node without a bound.

## What it is now

A node sends one report: the last *claim* that it refuses, and a number of slots. Claims are a ladder: bulk rows, items, values, the reserve, edits. A shard's `Account` closes the ladder up to
its worst node, and a write passes if its claim is open and its slots fit. Changes and copies ask the same `take`. The package `staging.room` knows no leader: it hands on what fits.

It is about as long as before. What went is the second budget, the second message and the special cases between them.

## Options that were weighed and not built

| Option | Why not |
|---|---|
| One backlog in bytes, and no slots | Two bytes of a change can take 48 in a column, so the backlog would have to be a 24th of the free room, for texts and edits too. A full node must go on with edits and refuse new values, which takes a look at the row in any case |
| Count growth as it is applied | Exact, but one log entry may bring 8 MiB, and a leader queues many |
| A fixed advance while no search node reports | Tried. It throttled the first writes of a small cluster in a test, so the advance still counts the shard's rows |
| One large write to an item at a time, in place of `ItemSizes` | It would throttle a request that shrinks one text and then grows another |
| Fewer shares of the heap | `HeapShare` bounds bursts of requests, and predicts nothing about items. Joining shares would let one kind of request crowd out another |

## Takedowns of unknown ids

They are acknowledged and must be kept, so only two things bound their memory. One is to leave such rows out of the index. That is free of loss only for rows whose values are all under 41 bytes,
since a larger one is not sent again, so a takedown with a reason would still grow the node. The other is to refuse them at last, and that was kept: they stop at 100% of the room, together with edits.
Such a takedown hides nothing yet, and its item cannot be created before the node is back under 85%. Takedowns of items and deletes pass it in the same request.
The price is that a connector waits behind it, as it does behind an edit there.

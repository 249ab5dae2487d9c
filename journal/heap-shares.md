# The heap's shares fit the heap

## The problem

Each share of `HeapShare` was chosen alone, and together they came to over 140% of the heap.

## The options

Halving every share would have refused a flood of one kind twice as soon, with most of the heap idle. One total with no more rules would let large replies shut takedowns out.
So each share that requests fill keeps its cap, is sure of a quarter of it, and takes the rest from a pool.

| Share | Before | Now |
|---|---|---|
| The index | 35% | 30% |
| Rows and recent changes | 20% | 15% |
| The searches' cache | 8% | 8% |
| Raft's applied and pending entries | 19% | 9% |
| Headers; derivations' inputs | 6%; 6% | 3%; 3% |
| Writes that wait at leaders | 4% for each shard | 4% |
| One item; one fetch | 2% | 2% |
| Requests, replies, rankings and keyword tables | 53% | 21% |

## Full nodes

One node took live writes until it throttled for room, and was then killed and started again. Each figure is one run.

| Each item has | Heap | Result |
|---|---|---|
| 100 numbers | 256 MB | It throttled at 394,000 items, and started again |
| 100 rare keywords | 128 MB | The same, at 28,000 |
| One number | 256 MB | The same, at 4.7 million |
| One number, or a vector | 128 MB | It [died in a merge](bugs/merge-exhausts-small-heap.md). With that fixed, it throttled at 2.1 million, and started again |
| 50 keywords or 100 words that no other has | 128 and 256 MB | It [died](bugs/distinct-terms-exhaust-small-heap.md) long before its limit. With that fixed and 128 MB, keywords throttled at 1.4 million, and it started again |

## What the sum leaves out

A request that is alone in its share always fits. An item takes many times its size while it is indexed. Pending entries and fetches count for each shard, though a leader has one entry in flight.
A Kafka source's buffers have fixed sizes, and are in no share.

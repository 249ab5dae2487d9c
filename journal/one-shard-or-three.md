# One shard or three on three small machines

## The problem

A [dense column](dense-runs.md) on slow machines answered 3,859 of 5,000 searches a second with the default of three shards, and 4,946 with one.

We blamed calls between nodes, which was wrong. A node already ranks all three of its own copies in one task, and only 65 calls a second went to other nodes.
What differs most is the rounds of writes: 332 fsyncs and 2,200 messages a second, against 128 and 1,340.

## Both layouts

Four clusters ran side by side on a quiet machine, two of each layout. Each had three nodes of two cores, TLS and 300,000 items. The phases lasted 10 to 15 s, and the load began on cold nodes.
This is one run, since two others passed their time limit before they had printed.

| | One shard | Three |
|---|---|---|
| First load, items a second | 7,120; 7,164 | 9,322; 8,911 |
| Changes a second, flat out | 99,400; 111,500 | 88,100; 90,100 |
| Bulk rows a second, beside 4,444 changes | 80,600; 83,800 | 101,900; 95,500 |
| Cores for the column's traffic | 2.89; 2.65 | 3.22; 3.28 |

**The default stays at three.** One shard saves 15% at the column's traffic, but loads a fifth slower, which is a target too. It also indexes on one thread a node, and cannot use a fourth or a fifth machine for its items.

## Fewer rounds when cores are short (`93642f2f`, not kept)

While a shard's nodes have many searches and those wait for a core, and for 2 s more, it lets every other tick pass. Takedowns, deletes, senders that wait and shards with 64 changes in a tick keep their pace.
So does a shard whose tick a hub keeps.

Three nodes shared three cores, with 800 changes, 2,000 bulk rows and 100 searches a second. The rule was forced on for three seconds in nine, six times. The compiler was still at work.

| | Every tick | Every other |
|---|---|---|
| Loops and workers, ms of CPU a second | 740 | 582 |
| Context switches a second | 6,590 | 4,575 |
| Worst freshness of a typical second | 75 ms | 128 ms |

On a real column of one shard, the build with this rule made only 15% fewer fsyncs, and its median acknowledgement rose from 30 to 45 ms. [It was worse in all else too](resting-reader.md#on-real-machines), for a cause that was not found.
Three real shards were not run with it. Its price is certain and its gain there is not, so it was taken out.

## An edge that stays

A sort by a number looks first among the items beyond an *edge*, whose filter is kept as bits. Each five minutes the edge was sampled anew, and another value is another filter.
A real column's profile showed the index's writer sweeping all items for ranges, eight minutes after the load. An edge now stays while half to twice as many items are beyond it as should be. That was not timed.

# Not waiting for the slowest shard

## The problem

A batch spans every shard, and a fleet always has some machine that its host has stopped. Where does one slow or lost machine hold up the changes of other shards?

## The simulator's fleet

`busy-sources` offers each shard 625 changes and 1,740 bulk rows a second, from four load machines like those of `bench`, on hosts that stall as the real ones did. It reads the cut off the keepers' replies, so its times hold no search.
These are single runs with seed 1, in ms from when a change was due.

| Nodes | | Acknowledged: median; p99 | In the cut: median; p99; slowest | Bulk rows taken |
|---|---|---|---|---|
| 384 | Before | 61; 135 | 36; 96; 197 | All |
| 75 | Before | 37; 74 | 34; 65; 141 | 98% |
| 75 | After | 36; 70 | 34; 63; 141 | 98% |
| 75, a write hub silent | Before | 52; 678 | 38; 633; 762 | 85% |
| | **After** | 40; 250 | 35; 243; **269** | All |
| 75, a leader silent | Before | 50; 552 | 37; 321; 583 | 55% |
| | After | 52; 546 | 38; 351; 571 | |

**The time to the cut hardly grows with the fleet, and the acknowledgement does.** No shard waits for another on the way to the cut. Only the reply does, since its status must cover every line.
Real machines agree: on 291, a change was found after 110 ms at the median, and its batch was acknowledged after 115. The benchmark's usual timing starts to search only then, and so gave 226.

## Where a sender did wait

| Place | What it did | Now | By itself |
|---|---|---|---|
| A write hub | Its silence held 16 shards for 400 to 600 ms. Meanwhile the sender's connections filled, so all shards waited | Given up after 200 ms | 762 to 269 ms |
| The Java client | Each of four lanes spanned all shards | Sixteen lanes, each a range of the shards' own hash. Neighbouring shards share a hub, so a lane needs one | A shard that does not answer holds up one or two lanes of 16 in a fleet. Not timed |
| Bulk rows beside searches | A shard kept only 60 ms of credit. So it lost its own stalls, and its sender's waits for other shards | It keeps 1,000 rows | With a leader that stalls for half of each 500 ms, 1,536 rows a second became over 1,900 of the 2,000 |
| The log's fsync, and reading a change's row | They waited for a core behind searches, which have three times their weight | They have the searches' priority | Not timed on a fleet. There the workers waited for 21 cores and ran on 8 |
| Connectors | They keep up to 72 batches open, and order only an item's own | Unchanged | |

## Going round a hub made duplicates

A hub that only stalls has usually passed the write on. The gateway's own copy then answered `duplicate`, which the shorter wait made common enough to fail a test on busy cores.

| Option | Why not, or why |
|---|---|
| The longer wait again | A frozen hub then costs more than a frozen leader |
| Wait for the hub as well, if the answer has a duplicate | Sources send true duplicates, so nearly every batch would wait |
| **Name each part, and let the leader give a repeat the first copy's answer** | Chosen. It costs a leader one entry in a map for each part, for 3 s. A leader of 0.6.0 ignores the name, and answers as before |

## Wrong guesses

- I took the short credit for the cause of 0.6.0's half rate of bulk rows at full size. The simulator took all rows without the change, and so did 291 real machines with it. The cause is not known.
- I expected short time slices to help the change path. Beside two busy threads, a slice of 0.1 ms took a short task's p90 from 990 to 164 µs, but made a task of 1.5 ms slower unless its priority was raised too. Hops of several ms dwarf that.

## What comes next

- A frozen leader costs 570 ms in the simulator, of which 400 to 500 are Raft's timeout. The goal of 500 ms needs [a timeout that follows the traffic](what-a-lost-machine-costs.md).
- A sender with few connections still fills them while one shard has no leader. `bench` has 240 ms of them at full size.
- Bulk rows go from each gateway to each leader: 28,000 messages a second at full size, over 49,000 pairs of machines. Hubs could carry them, at about two fifths more work for each hub.
- A hub on a machine that is over 80% busy or stolen doubles its tick, and the slowest hub sets every acknowledgement.
- With a zone silent, the simulator's changes took up to 1.3 s at first, and 34 ms at the median after 3 s (75 nodes, seed 2). Real machines stayed at 2 to 3 s throughout, while their searches were refused. The simulator's connections cost nothing to make, and it has no searches here.

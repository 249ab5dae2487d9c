# What a lost machine or zone still costs

## The question

The musts are a worst freshness of 1 s when one machine is killed or frozen, and of 3 s for a zone. On 192 machines an earlier release took 0.9 s and 3.6 s. Can the wait be shorter, without false elections on machines that stall for 300 ms?

## Measured in the simulator

`SteadyFleet` sent 1,000 changes a second beside 300 searches, on a fleet's links and costs, but without its hosts' stalls. Each cell is the range of four seeds, in ms. The struck machine led a shard.

| Fault | Nodes | Worst freshness | Slowest search |
|---|---|---|---|
| None | 24 | 101 to 112 | 34 to 38 |
| Its process is killed | 24 | 97 to 127 | 35 to 42 |
| It freezes | 24 | 659 to 723 | 36 to 47 |
| The control leader freezes | 24 | 151 to 579 | 44 to 183 |
| A zone freezes | 24 | 575 to 750 | 53 to 1,083 |
| None | 72 | 61 to 65 | 24 to 29 |
| It freezes | 72 | 489 to 704 | 26 to 30 |
| A zone freezes | 72 | 146 to 738 | 136 to 516 |

The rows of 24 nodes are from before the redesign of hubs in this release, and those of 72 from after it. None of this was run on real machines.

## Why the timeout stays

A killed process closes its connections, so its followers elect at once. A frozen one is noticed after five ticks of 100 ms, which is 400 to 500 ms of silence, and that is most of the cost.
A quiet leader's messages are up to 160 ms apart. So a stall of 300 ms can already look like 460 ms of silence, and four ticks would often depose such a leader. The goal of 500 ms cannot be had by the timeout.

What might reach it is a timeout that follows the traffic: a busy leader is heard every few milliseconds, so 350 ms would do for it. That would gain about 100 ms, and was not built.

## When the control majority is away

In the fault `control-majority-away`, on four crowded cores, new writes were served 3.2 s after the group had a leader again. That was 14.6 s after the two members were started.

# What a search waits for when a zone is lost, or a fleet is cold

## The problem

With a zone cut off, the slowest search on [75 real machines](fleet-runs-0.7.0.md#the-working-fleet-again) took 4.4 s against a must of 1.5 s. The simulator gave 0.7 s for the same fault.

## The trace

The zone was cut off at 4.3 s past the minute. The control group had a new leader at 4.7 s, and the shards had theirs by 4.8 s. Searches of that first moment took up to 1.2 s inside their gateways.
But two gateways answered no request at all from 5.3 and 5.8 s, and then all at once, at 8.69 and 7.49 s. Their loops ran meanwhile, and a search by id waited with the others. So they waited before the search began.

They waited for the check of their API key. That needs a copy of the keys which is under 2 s old, and a fleet's node reads it through its deputy. Three things made that read slow.

1. A call to the control group waits 1, 2 and then 3 s. It moved on only when a heartbeat had failed, so each lost deputy cost a second or more, although other deputies had answered meanwhile.
2. Deputies were whichever nodes had joined first. In the simulator, 18 of 20 and even all 20 lay in one zone.
3. The read began when the copy was 1 s old. That left it one second, which is just what finding the first loss takes.

**The simulator's fleets have no keys,** so none of its scenarios could show this.

## The change, and what each part gained

Every live node reads once, just as a zone freezes with the control leader in it. These are simulated seconds until the last read has its answer.

| | 150 nodes, three seeds | 384 nodes, three seeds |
|---|---|---|
| Before | 3.2; 3.2; 3.2 | Over a third failed at their limit of 5 s, in both seeds that were run |
| Open calls follow the first deputy that answers | 1.1; 2.0; 1.1 | 5; 5; 5. In the worst seed, 212 of 256 failed |
| **And deputies are spread over the zones, with spares from other zones** | **1.1; 1.1; 1.1** | **1.4; 1.4; 1.4** |

The keys are now read again after half a second, which leaves a read 1.5 s. A revoked key is still refused within 2 s.

In `uneven` at 384 nodes, a frozen zone failed no search, and the slowest took 1,268 ms. That run had its limits switched off, since it misses the 500 ms for one frozen machine: the slowest took 557 and 609 ms in two runs.
We traced the first. The frozen relay cost at most 335 ms, and the slower searches had met a stall of their own gateway's host. Without any fault the slowest took 363 and 453 ms.

### Wrong guesses

- I first blamed TCP's back-off, since 1.68 and 3.35 s are just the sums of three and four of its waits. But the searches themselves had not ended.
- Then a stolen core, and a log that blocks the HTTP thread. One of the two machines had lost no time at all, and neither had waited for its disk.

## A cold fleet's messages

This closes [a bug](bugs/cold-fleet-multiplies-messages.md). The figures are the thousands of messages in the busiest 2 s of `overload` on 60 nodes, whose limit is about 71. The rows that were dropped are each on top of the second.

| | Seed 1 | Seed 2 |
|---|---|---|
| Before | Not run | 75.6 |
| The searches of one cut share a renewal of their leases | 75.3 | 76.0 |
| And a long lease goes with the ranking after a slow search | 72.0 | 69.9 |
| And a node whose calls are usually slow is probed later | 71.2 | 68.9 |
| **And a node's first searches have the long lease too** | **69.1** | **66.3** |
| Dropped: probes at most once a second for old calls | 74.4 | 73.0 |
| Dropped: a node whose probes are slow is given up later | 74.0 | 74.5 |
| Dropped: a slow node turns down no member of a batch that is as slow as its others | 74.8 | 75.1 |

Seed 3 has 67.6 now, and seed 4, which took no part in the choice, passes. The seconds after the busiest fell from 62 to 70 thousand to 50 to 57.
Sharing renewals gained nothing here, since these batches have one or two searches. Twenty slow searches that leave one batch made 84 renewals on eight nodes, and now make at most 24.

I expected slow loops, and members that were ranked twice. Neither was there: the query threads were the only limit. **So the fleet recovers no sooner than before.** On real machines that time is the start's and the compilers'.

## No wait to buy back in a change

On [291 machines](fleet-runs-0.7.0.md#shared-relays-on-291-machines) a batch was acknowledged after 92 ms, and the usual timing added 62 ms of searches. The only wait on purpose is the write hubs' tick of 20 ms.

- Halving it would double the rounds of every shard, which are over a quarter of the fleet's messages. On 75 machines [that gained nothing](freshness-on-a-fleet.md).
- Hubs whose clocks differ make a batch wait for the latest of eight ticks, about 18 ms in place of 10. One clock for them would gain at most those 8 ms of 175. It was not built.
- Most seconds with an acknowledgement of over 400 ms had it at all four load machines, and no change of a leader. So one machine had probably stalled, for less time than an election takes.

## What comes next

- Give the simulator's fleets API keys.
- A cold fleet admits about 5 s of work at once, and most of that reaches its deadline. A smaller first burst might answer more.

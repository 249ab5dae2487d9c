# What a fleet's search waits for: a lost zone, cold nodes and the slowest call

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

## The slowest call of 128

At the full size a search took 168 ms inside its gateway: 25 until its cut, 93 to rank and 41 to fetch. The median node served a call in 4.4 ms, but 2.4% of all calls took over 25 ms, which is three in each round.
These are one zone's 128 machines over 70 s. They were 29% idle, and their hosts took 16% of their time.

| Machines | Calls over 25 ms | Their share of those calls |
|---|---|---|
| Sound, and ranking at up to 55% of their capacity | 0.8% | 19% |
| Sound, at 55 to 70%; at over 70% | 2.3%; 9.5% | 34% |
| Losing a quarter to half of a core | 3.1% | 18% |
| Losing more | 9.2% | 29% |

So giving the slow machines' share to the sound ones would only move the tail. **The fleet is short of CPU.** Among sound machines, shards' leaders had three times as many slow calls, and they read the bulk rows from their disks.

Two small changes came after that run, and have run only in the simulator.

- **A batch's fetch is hedged by the other replica's round trip.** It passes the queue of rankings, yet its hedge had waited for up to four times that replica's time for a ranking. With rankings of 100 ms, a frozen replica cost a fetch 248 ms, and now under 30.
- **A hub is passed over only at twice the usual time of a batch, or six times the usual lateness.** Before, these were 1.5 and three times. Fewer turns go unused, for up to a tenth more messages.

Each cell is one run of `busy-hosts` at 5,000 searches a second, as median; p99 in ms. No search failed. The builds differ in other ways too, so differences of a few ms are near the noise.

| | 75 nodes, seed 1 | Seed 2 | Seed 3 | Seed 4 | 384 nodes, seed 14 |
|---|---|---|---|---|---|
| The must | 50; 130 | | | | 70; 150 |
| Before | 50.4; 110 | 40; 81 | 35; 66 | 45; 100 | 76; 150 |
| The fetch's hedge alone | 50; 118 | | | | 73; 142 |
| Fewer hubs passed over, alone | 49; 114 | | | 44; 100 | |
| **Both** | **48; 109** | **37; 91** | **35; 61** | | **72; 152** |
| Dropped: the hedge, with all hedges at 1.4 times the median | 51; 120 | | | | |
| Dropped: the hedge, with replicas filled to 40% | 51; 118 | | | | |
| Dropped: the hedge, with slots of 3.5 ms, which cost packets also where no hub is slow | 47; 112 | | | | |

So **the simulator still misses the full size's musts,** narrowly. Before these two changes, 1,000 nodes took 87 and 163 ms, failed no search at 5,000 or at 10,000 a second, and kept every promise. That run had no faults.

## What comes next

- Read bulk rows on threads that stand behind searches, and send them through write hubs, so that a leader wakes less often.
- Give the simulator's fleets API keys.
- A cold fleet admits about 5 s of work at once, and most of that reaches its deadline. A smaller first burst might answer more.

# Getting past a failed gateway

## The problem

On 48 machines, freezing one for 15 s gave a worst freshness of 10.2 s and a slowest search of 10.2 s, while the cluster itself had
recovered in about one. Ten seconds was the load's timeout: a batch sent to the frozen gateway waited it out. The Java client was
better only by degree, at 3 s. And the load chose the gateway with the fewest open requests, so one that answered 503 or 429 at once
always looked idle. The client and the load each had their own rules.

## What was built

One `Rotation` in the client, which knows no HTTP library. The client runs it on the JDK's, and the load on Vert.x.

| Question | Choice | Rejected, and why |
|---|---|---|
| Which gateway? | The fewest open requests, where a refusal counts as one that stays open for 250 ms | Plain turns give a machine of half the speed a full share. Leaving out whoever says 429 would pile an overload on the rest |
| Frozen or slow? | Once a request is 150 ms old and its gateway has answered nothing for as long, ask `/health/live`. No sign of life in 200 ms, or three of its usual round trips, is silence | A short timeout cannot tell a freeze from `wait_for`, a paced bulk batch or a distant client |
| What moves? | Everything that a silent gateway holds, with no budget. What is merely late moves on a budget of one in twenty | A budget alone runs dry just when it is needed: a frozen machine is also a shard's leader, so every batch is late at that moment |
| What is late? | 250 ms, and three times the usual answer, for reads and writes apart | Flat out, a batch takes about 240 ms, so a fixed limit would spend the whole budget all the time |
| When is it back? | When `/health/ready` says so, asked at most every 200 ms and only while requests flow | After a fixed time, a real request pays for finding out. A thread that polls every gateway costs clients × gateways when all is well |
| A 503? | Goes to the next gateway if it came within 250 ms, as from a node that is starting. A slow one stands | Repeating a slow one doubles the wait for a shard that is away |
| A 429? | Stands. Only the caller's own backoff repeats it | |

The rejected options were reasoned about and not measured.

A write that went to two gateways may be answered `throttled` by one while the other still applies it. The client reports that as
`UNAVAILABLE`, since `THROTTLED` promises that nothing was applied.

## Measured

Three full nodes and two gateways with TLS, on a busy shared machine, at 2,000 changes and 300 searches a second. One gateway was frozen
for 12 s, and later the other was killed and started again. One run.

| | Before the faults | Worst in the faults |
|---|---|---|
| The load's searches | 48 ms | 282 ms; none of 13,500 failed, and 3 were repeated |
| Freshness | 129 ms | 314 ms |
| The Java client, eight threads | 121 ms, after its first second | 288 ms; none of 13,892 calls failed |

## The load was part of the figures

Three more delays that had been charged to the cluster were the load's own. Fleet figures from before they were removed cannot be
compared with later ones.

- **One pool.** At 25,000 searches a second offered, acknowledgements of 9 s were waits for a connection behind the viewers.
  Viewers now have their own client.
- **A cold JVM.** At 875 searches a second over 24 gateways it fell 11 s behind: every late request opened a connection, and every
  handshake made the next one later. The first guess was that a warm-up of 10 s makes a rehearsal needless. It does not, since the backlog
  outlives the warm-up. The load now always rehearses against a stand-in in its own process, and opens connections before its clock starts.
- **The rehearsal itself** first offered its queries on a schedule, and fell into the same storm. It now runs a closed loop.

## Solr's warm-up

A warm-up used to end after two slices of 6 s that did not beat the best. Solr then went on from 2,880 to 4,210 searches a second in the
measured turns. The likely cause is that 32 busy threads on two cores starve its compiler, which catches up while Solr waits for Freshet's
turn. `Plateau` now rests after each slice until the process is idle, and wants four slices in a row that leave no such work and set no
record. Solr then took 17 slices, and its turns gave 3,900, 4,070 and 4,100.

## An earlier run of the comparison

`b327763` ran once in the way that [the performance page](../docs/reference/performance.md#writes-against-opensearch) describes, at 60 s a figure, to prove the commands.

| A second | `b327763` | 0.2.0 | OpenSearch |
|---|---|---|---|
| Changes within the limits | 91,800 | 96,100 | 10,800 |
| Text-only changes | 40,200 | 29,700 | 10,400 |
| Bulk rows | 69,000 | 209,600 | 8,690 |
| Queries | 10,040 | 5,130 | 1,220 |

Its bulk rows kept only 2.5 of six cores busy, which pointed at the pacer. Its rate of changes is above all three of `2ecc3f4`'s, although that
build is faster flat out. Runs of one build differ as much, so this may be noise, or a new stall.

## A silent zone

With a zone of 100 machines frozen, some batches waited out their timeout of 10 s. Two ways to that were found by reading, and `RotationTest` hangs on each without its fix.
A request left a silent gateway for the next in the list, until its five attempts were spent. And once all other gateways had answered 503, it waited on for the silent one.

| Option | Verdict |
|---|---|
| More attempts, or a random next gateway | Each wrong guess costs 0.4 s, and a third are wrong. Not built |
| Send to several at once | It multiplies writes in a fault. Not built |
| **Ask four random gateways for a sign of life each 50 ms, and move only to one that has been heard** | Chosen. It begins while the first is still being judged, so it adds no time. A busy client has heard one anyway, and asks none |

A request with nowhere left to go now returns its 503, and the caller's backoff repeats it. The fleet's run was not repeated.

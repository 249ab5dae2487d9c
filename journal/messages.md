# What a round costs between nodes

## The problem

On 48 machines a change cost 1,100 µs, against 40 on three, and half of that was the kernel's. The cost followed the
rounds (commits, generations, releases) whatever they carried. A lone round trip costs about 270 µs, so the unit here is
the message. `bench` now reports messages by method, bytes, fsyncs, TCP segments and the whole machines' CPU.

The bound for one round of one shard with c search copies and three keepers:

| Step | Before | Now | The least for this design |
|---|---|---|---|
| Commit | 6, and heartbeats and pings besides | 4 | 4 |
| Publication | 2c | 2c | 2c |
| Release | 6 | 6 | 4, if only a majority were told |

At 16 shards, 4 copies and 25 rounds a second that is 7,200 messages a second, or by arithmetic 24 µs a change at 40,000
changes a second. So once rounds are on one tick, what is left to save here is small beside searches and indexing.

## No tick in assembly

Staging commits on a 40 ms tick. A second tick of 50 ms in assembly would add 25 ms to the mean and 50 to the worst. So a
generation closes when its commit is noticed. A plain least gap would still delay a commit that is on time after one that
was late, so the limit is on the rate: one in 36 ms, with credit for one more. Lone commits thus open at most 28 views a
second. That is more than the 20 of before, and the price of following the tick.

## Waiting for the slower copies

The cut followed the fastest two copies. I expected a third copy that is a little slower to be at the cut part of the
time. It is almost never there, since generations close at the others' pace and its queue only grows. `SlowCopyTest`, in
simulated time, sampled the cut 300 times:

| The third copy's time for a generation | No wait | Waiting up to 50 ms |
|---|---|---|
| 45 ms: how often it holds the cut's view | 4 of 300 | 294 of 300 |
| 45 ms: the slowest write | 198 ms | 195 ms |
| 500 ms: how often it holds the cut's view | 0 | 3 |
| 500 ms: the slowest write | 192 ms | 250 ms |

The slowest write includes a poll that comes after 150 ms. Delaying only the release would not have been enough: the
next generation has to wait too, so that generations grow until the slow copy keeps up. A copy whose oldest publication is
250 ms old is not waited for, so a frozen one costs a few waits and no more. A takedown waits for the copies like
any change.

A copy used to open no view while another generation was queued, so a search could not safely wait for one. Now it skips a
view only when two more are queued and no search has asked for it. A search waits up to 50 ms for one of the next two.

## A commit in four messages

The Raft library announces each commit with an empty append. We drop those, unless the members have changed, and drop
heartbeats and pings within 60 ms of an append. The cost is that followers apply up to 160 ms later. Assembly reads from
the leader, so freshness does not see it. In the simulator's `fleet` on 48 nodes under light load, Raft envelopes sent and
received went from 128 to 100 a second a node. A group that commits every 40 ms takes 4.4 messages an entry on its leader's
links: I had expected 4.0, but the leader's disk stamp moves on after its append has left, so it is still shown five
times a second.

Fewer heartbeats made followers probe a healthy leader after two ticks, 3 times a second a node. So the probe now follows a
broken connection, and three silent ticks. My first version spun, since a failed probe is itself a broken connection.

An idle node of that fleet sent and received 82 messages a second: 40 for Raft, 26 probes of search copies and 16 for the
control leader. Probes now slow from 400 ms to 2 s as a shard stays quiet. Signs of life on a connection wait 1.5 s, not
0.5, for a message that goes anyway. I left idle Raft groups alone: putting them to sleep needs a second failure detector,
to save about 13 sends a second on a node with one staging replica.

## Reads of the cut

Each read asked two keepers, or three while releases made them disagree, so each keeper saw nearly every search. A node
that is no keeper now asks one, which makes one round for all who ask within 5 ms. The round begins after their calls
arrived, so reads still never go back. In `CutTest`, 2,000 reads a second from 20 gateways take under 6,520 messages,
where arithmetic gives 8,000 to 12,000 before. The keepers' own rounds are at most 200 a second each.

At first the shared round asked only the quickest majority. Then a gateway that had turned away from a frozen keeper
could wait a second time, for a keeper that had not noticed it yet. So a shared round asks all.

A read still makes one call for each range of 32 shards. One call for the whole cut would need a tier of readers, and
pays only at some hundreds of shards.

## Native TLS and epoll

`journal/trials/PeerCost.java` in commit `529acac` makes lone calls between two nodes in one process. Figures are the
process's CPU in µs a call, for three runs. The four variants ran side by side on six cores of a busy machine.

| | JDK TLS, NIO | JDK TLS, epoll | BoringSSL, NIO | BoringSSL, epoll |
|---|---|---|---|---|
| 300 bytes, first 3 s | 1,253, 1,393, 1,566 | 980, 1,233, 1,430 | 800, 956, 1,043 | 776, 790, 1,010 |
| 300 bytes, after 10 s | 202, 390, 442 | 214, 370, 404 | 234, 378, 424 | 214, 368, 396 |
| 50 KB, first 3 s | 4,450, 5,850, 6,000 | 4,850, 5,250, 5,383 | 3,100, 3,500, 4,033 | 2,166, 3,266, 3,366 |
| 50 KB, after 10 s | 1,330, 1,420, 1,490 | 1,260, 1,320, 1,410 | 820, 1,310, 1,420 | 1,160, 1,200, 1,250 |

Cold, the two together save about 40%, mostly by BoringSSL. Warm, a small call costs the same within the noise, since it is
wake-ups and the kernel. I had hoped for a warm gain. Epoll's own gain is within the noise too, though its median is
lower in all but one pair. HTTP uses both, and was not timed apart.

## Losing a machine

`FailoverTest` takes each of seven simulated machines away in turn. The slowest write, with its poll of 150 ms:

| | Before | Asking who leads |
|---|---|---|
| Frozen, or without power | 0.93 to 1.08 s | 0.55 to 0.70 s |
| Killed (with the probe on a broken connection) | 0.17 to 0.20 s | the same |

The election took half a second, but a gateway with no replica of the shard learnt of it only when its probe of the old
leader timed out, after 0.8 to 0.9 s. Now, once that probe has been open for 100 ms, it asks another replica who leads.
A shorter timeout would not do: a follower would pass the write on to the same frozen leader, and wait longer still.

On real processes the gain is smaller. Six nodes shared six cores of a busy machine, which they nearly filled, 20 s after
their start, at 1,000 changes a second. One node that clients did not use was frozen for 3 s, and later killed. Runs alternated,
and the later build (`f2bc793`) has the other changes of its day too.

| | 0.2.0 | `f2bc793` |
|---|---|---|
| Frozen: worst acknowledgement, ms | 1,016, 1,012, 1,109 | 587, 723, 613 |
| Frozen: worst freshness, ms | 1,219, 1,189, 1,290 | 974, 1,037, 976 |
| Median freshness of the whole run, ms | 152, 174, 154 | 168, 248, 213 |
| Cores that the nodes used | 5.2, 5.1, 4.8 | 5.2, 5.4, 5.3 |

A kill did not stand out from the noise in either. One earlier pair at 3,000 changes a second showed no gain: 1,138 ms
for 0.2.0 and 1,223 for the new code. The last two rows are worse, and I did not find out why. More generations at a low rate,
and the wait for every copy on starved cores, would both do that.

## A group that never elected again

One simulator seed in 294 left a shard without a leader for good. A leader appended a learner's promotion and was cut off.
Its successor's first entry reached only the learner, and then the successor lost its log. The first leader now needed three
votes of four, but the learner's log was newer, so it refused. The third voter needed the first leader, whose log was longer.
The learner could have won, but may not stand.

Letting learners stand is the textbook cure, and would mean changing the library's elections. Instead a learner is sent only
committed entries. Whatever it holds is then also on a majority of voters, one of which can stand. It costs a learner one commit of lag.
`MembershipTest` builds the case, and fails without this. At `4833d49`, 2,000 new seeds on three, five and seven nodes kept every promise.

## Not done

A new search copy still fills by a scan, not from a peer's files. A release still
goes to every keeper.

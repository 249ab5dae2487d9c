# Where the time goes at the full size

## The question

Freshet has never held the 900 million items that it is for. Before choosing what to speed up, we want to know three things that no smaller fleet can say:

- Does the design of 0.6.0 work at all with 128 shards on 384 machines, where a hub has the most nodes to ask?
- Which machines do the first load, the slow searches and the slow changes wait for, and why?
- How far is each from what the hardware allows?

So one short run samples every machine, with the scripts in `testbed/fleet`. Six machines rehearse them first. The run has no faults, and changes nothing in the product.

## The run

Release 0.6.0 ran once, with its defaults, TLS and three copies, on 384 machines of two cores and 8 GiB in three zones. Twelve machines of six cores sent the load, with seed 70210.
It loaded 900 million items. Four minutes later it was offered 80,000 changes, 222,000 bulk rows and 5,000 searches a second for five minutes, timed from the first second. The run took 605 core-hours with its rehearsal.

**The answers were right, and every must that was timed is missed.** All 56 million writes were accepted, none of 3.8 million checked values went back, and 36,000 sampled items had the right final state.
The cluster refused 30% of the searches while 45% of its cores were idle. So no higher rate was tried.

One machine was lost by its host just after the load, for a reason that we could not see. An empty one took its place 50 s before the traffic began, so the traffic ran beside that repair.

## The table

| | The first load | A search | A change of the worst source | The import |
|---|---|---|---|---|
| **Measured** | **27.8 minutes** | **669 ms**; p99 4.6 s; 30% refused | **1,036 ms**; p99 3.1 s; worst 6.7 s | 107,600 rows a second, so **31 minutes** |
| Must | 20 minutes | 70 ms; p99 150 ms; none refused | 150 ms; p99 400 ms | 15 minutes |
| **The limit** | About 1 minute | About 20 ms | About 35 ms | Under 1 minute |
| How the limit is counted | An item's floor is 24 µs if it is built once, which is 28 s of 768 cores. Writing about 14 GB on each machine takes a minute at 250 MB a second | Four round trips of 2.7 ms, and 6 ms of ranking, if no round waited for a slow machine. Ranking needs 95 cores | Five round trips and an fsync, and then the search that finds it | A row's floor is 5.6 µs over three copies, which is 3 s of the idle cores |
| Half had finished | 18.9 minutes | | | |
| 90% had finished | 23.0 minutes | 1.4 s at the gateways | | |
| The last had finished | 27.8 minutes: **a tail of 4.8** | p99 2.3 s at the gateways | | |
| The phases, median; p99 | Healthy 43 s after the nodes' start. The first shard ended at 16.8 minutes | Until its hub starts it, with the cut: 146; 1,526 ms. Ranking: **363**; 812. Fetching: **226**; 667 | Until acknowledged: **447**; 1,601 ms. From there until found: 182; 967 | |
| Computing in the nodes | 49% of all cores, up to the 90% | 31%, for the three together | | |
| Sending: the kernel and the network's tunnels | 11% | 11% | | |
| Waiting for the disk | 1% | 1% | | |
| Taken by the hosts | 8% | 13% | | |
| Idle | 32% | 45% | | |
| What the idle ones waited for | Their shard's slowest machine, and then the other shards | Hubs, relays and the slowest of 128 shards, five times in turn | The slowest shard of its batch, and then the search | The slowest shard of each batch |
| Why the last were last | One slower or busier machine in the shard | Waiting for others | Waiting for others | Waiting for others, and a fault |

The load's times are those of shards, from `status` every 15 s. The floors of 24 and 5.6 µs are from tight loops on a faster machine, so those limits are a little too low.
A search's phases are from 88,808 searches that the gateways logged, and leave out the refused ones. The load's own p99 is higher than the gateways', since one load machine lost over half its time to its host. The other eleven had 2.1 to 5.8 s.

## The load: each shard goes at the pace of its slowest machine

An item cost about 570 µs in the nodes, against the floor of 24. Until half of the shards had ended, the median machine was 79% busy. So this is mostly too much work, and then a tail.

| Cores, until half had ended | Workers | The loop | HTTP | Drains and merges | Compaction | The collector | The compiler |
|---|---|---|---|---|---|---|---|
| Of 449 | 129 | 124 | 37 | 60 | 20 | 28 | 26 |

In eleven of the last 13 shards, one machine was at most 5% idle, while the idlest of the three was 43% idle at the median. Six of the 13 had a machine that lost 29 to 40% of its time to its host.
In the others the full machine was the leader, which sends 30 MiB a second, or was slower at Freshet's work, mostly for no reason that our test of arithmetic could see.
So a remedy must go by the work that a machine gets done, and not by such a test. A shard should go at the pace of its best two machines, and the third should get files.

A staging store was copied whole 21 times, mostly by followers that had fallen behind, and three such copies expired before they ended. One follower had still not caught up two minutes after the load.

## Searches: five rounds, each as slow as the worst of many machines

A node answered a call in 6.4 ms on average. One call in 20 took over 25 ms, and one in 320 over 100 ms. **Yet ranking took 363 ms, and fetching ten hits took 226.**
The longest wait for a query thread that a search met was 69 ms at the median. The rest is spent in hubs, in relays and on the way.

- **The hosts are uneven.** They took 7% of the median machine's time, and over a quarter from 61 machines. A search asks 128 machines, so every search meets some of those.
- **Hubs and relays are the fullest machines.** Their loops ran for 0.4 to 0.55 of a core, and they had 11 to 35% idle, where the median machine had 48%. A hub took 430 to 870 searches a second, and one of them lost 29% of its time to its host.
  The machine with the busiest loop, which seems to have been a relay, was the one that had held up its shard's load.
- **A hub's loop spends its time on replies.** In one profile, dealing a batch's replies to its searches took 37%, of which merging was 21 points. Choosing replicas and relays took 9%. There is no single hot method.
- **Half of the hedges were denied** by the budget for retries: 210 a second were sent, and 203 denied, of 35,700 calls.
- **Query threads waited for a core longer than they ran:** 148 cores against 110. Ranking cost 197 µs a shard.
- **The refusals come from the delay.** A hub limits its open searches, so slow rounds lower its rate, however idle the fleet is.
- The first minute was hardly worse than the rest, although the compiler took 34 cores in it. The longest pause of the median machine was 49 ms, and of any 321 ms.

This is the network's own floor beside that traffic, from 97 rounds of 4 KB each. One machine asked others from Python, so the wide rounds include its sending.

| Machines asked at once | 1 | 5 | 12 | 25 | 64 | 120 |
|---|---|---|---|---|---|---|
| The slowest reply: median; p90, ms | 2.7; 9 | 9; 25 | 19; 48 | 22; 54 | 36; 100 | 53; 115 |

**So fewer rounds alone cannot reach the must.** One unhedged wide round, a narrow fetch and the read of the cut add up to about 80 ms at the median. A search must also leave out the slowest third of the machines, and ask twice where a shard has no quick copy.
That measurement and four profiles ran on one zone in the last 100 s. The sampled medians before them were the same within 4%.

## Changes and the import

A change waited 447 ms for its acknowledgement, of which about 30 ms are the load's own gap between batches, since that grows with the number of load machines.
Groups whose probe needs a search of all shards took 1,030 ms, and the others 590 ms. So **the search's delay is two fifths of the headline.** Some changes took over the 5 s that is promised for a healthy cluster.

The import has 72 requests of 2,000 rows open, and each waits for the slowest of 128 shards, which took about 1.3 s. Only 0.5% of its rows were throttled.

## What else the run showed

- **A lost machine stopped all bulk rows.** The fleet had no spare machine, so a second search copy of 7 million items went to a full one, which was left with 1.7 GB of disk. For about 100 s `status` said that there was no room for new bulk rows.
  The one loss moved copies of four shards, and one of them went to a machine that lost half its time to its host.
- **Idle machines are called slow.** About 20 were while all loaded, and 145 once most had finished. The marks stayed through the traffic, and they steer the choice of hubs, relays and leaders.
- `bench` needs 110 s from its start until it has connected to 384 nodes. After a load it waits up to five minutes for one staging copy, which we cut short.

## Wrong guesses

- We expected twice the delay of 192 machines, as those had twice that of 75. Searches took 3.7 times as long. These hosts were also busier, so the two runs do not isolate the size.
- We expected the load to take the 15 minutes of the half size. The median shard took 19.

## What follows

The load keeps machines busy, so each needs less to do, and the slowest of three must not set the pace. Searches, changes and the import mostly wait, so their coordination has to change. More CPU would not help them.

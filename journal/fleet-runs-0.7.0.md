# Runs on real machines for 0.7.0

Each run's question was written before it began. A machine has two cores and 8 GiB, and its network is tunnelled through those cores. All runs have TLS and three copies.
[The run at full size](where-the-time-goes.md) and [the trial of ticks](freshness-on-a-fleet.md) have entries of their own.

## A first load of one full shard

**The question.** On loopback, handling a loaded item as one thing took the loop from 26 to 15 µs an item. What is left on real machines, where TLS, the tunnels and a short page cache cost more?
Three machines load 7.1 million items into one shard, and each is profiled.

**The result,** with build `bc181f6a`, on hosts that were a quarter slower than usual: 9,619 items a second, and 10,500 once warm. That is no better than 0.6.0's figure on other hosts, and far from the must of 16,000.
Of the six cores, workers took 1.7, the loops 0.8, drains and merges 0.7 and HTTP 0.4. The leader sent 5 KB for each item. So most of the work is done three times, and only building once can reach the must.

The same nodes were then restarted on build `020f5ef9` with an ahead-of-time cache, and offered 800 changes, 2,000 bulk rows and 2,500 searches a second for 210 s. One was killed after 135 s.
It opened its port after 3.4 s and its index after 14.5 s, and took requests after 24 s. All checks passed, but **the machines were full throughout, and refused a fifth of the searches.**
The optimising compiler took 0.3 of a core on each for three minutes. A search cost 650 µs in the query threads, and as much again in HTTP and the loop. The run took 4 core-hours.

## Searches in two rounds, on 75 machines

**The question.** In the simulator, the new rounds of a search take its median from 85 to 40 ms. Do they on real machines, where a packet is dear, and which of their settings matter there?
The fleet has 20 million items, and switches one setting every 30 s.

**The result.** The build was `e6f297ec` without an ahead-of-time cache. Every check passed, and the run took 36 core-hours. One of the three load machines lost a quarter of its time to its host and took five times as long for a search, so these figures are the other two's.
Each window is 24 s of 15,600 changes, 35,000 bulk rows and 5,000 searches a second.

| Setting | A search: median; p99, ms | Freshness: median; p99 | Cores busy | Thousand messages a second |
|---|---|---|---|---|
| As built, in the first window after the load. 2,249 searches were refused | 88; 1,624 | 208; 734 | 93 | 73 |
| **As built, warm, in four windows** | **43; 119.** 50; 130. 58; 161. 43; 108 | 112; 240. 134; 246. 151; 332. 120; 236 | 57 to 62 | 66 to 70 |
| Slots of 2.5 ms; of 6 ms | 39; 124. 52; 127 | 123; 253. 132; 254 | 62; 56 | 79; 59 |
| No early hedges | 43; 126 | 124; 259 | 57 | 66 |
| Relays, with gateways that fetch for themselves, as at 128 shards | 79; 195. 72; 193 | 234; 605. 186; 453 | 79 | 133 |

A search's median fell from about 75 to about 45 ms, as the simulator had said. The other settings that were tried lay within the spread of the four equal windows.
Two things are left. The way that 128 shards would take doubles the messages, and loses all of the gain. And in the first 75 s the compiler took 21 of the 150 cores.

## The first minute, on 75 machines

**The question.** Does the ahead-of-time cache, with the compiler behind searches, end the refusals after a load and after a restart of all? And do the later changes to the way for 128 shards save its messages?

**The result: it does not.** The fleet had 26 million items, passed every check, and took 30 core-hours. The way for 128 shards had not changed, so it was not tried again.
The load was closed, and reached 370,000 items a second. Its items were in after 107 s, the cluster opened after 141 s, and all copies were whole after 166 s.

| Seconds of traffic | A search: median; p99, ms | Refused | Freshness: median; p99 | Cores busy |
|---|---|---|---|---|
| After the load (`736c42f0`): 0 to 20 | 150; 3,000 | 30% | 340; 5,200 | 106 |
| 20 to 60 | 55; 160 | None | 150; 400 | 78 |
| 60 to 120 | 45; 115 | None | 121; 250 | 72 |
| After a kill of all (`59a9360b`), which were all ready after about 32 s: 0 to 20 | 500 to 1,700; 1,600 to 4,300 | 18% | 840; 1,600 | 126 |
| 20 to 40 | 138; 445 | None | 285; 790 | 118 |
| 40 to 60 | 74; 181 | None | 169; 310 | 100 |

Each cell is about the middle of three load machines' figures. **The first seconds were worse than after an open load,** in which every node had practised ranking. Here two of each three had no index until the end.
A few cold hubs took up to a second for a call, and refused most of what was refused. One change took 5.3 s.

## The working fleet

**The question.** Does the fleet of 75 meet its musts with 100 million items, in the eight minutes from the end of its load? Does a long load's rehearsal, now in a fleet's shape, warm it?
The run also rehearses the later steps of the run at full size: twice the searches, a results page, a frozen machine and a zone that is cut off.

**The result,** with build `24909372`. Every check passed, with the final state on 30,000 items, and the run took 68 core-hours. Timed directly, freshness was 83 and 243 ms.

| | Freshness of the worst source: median; p99; worst | A search: median; p99; worst | Searches refused | Cores busy, of 150 |
|---|---|---|---|---|
| The target | 120; 300 ms | 50; 130 ms | None | 75 |
| **The eight minutes** | **127; 418;** 1,454 ms | **51; 288;** 3,693 ms | 909 of 2.4 million | 69 |
| 30 s of 10,000 searches a second | 466; 846; 1,079 ms | 648; 1,637; 2,877 ms | 23% | 98 |
| 30 s of results pages, with a count and two facets | 553; 5,612; 6,296 ms | 118; 3,482; 5,661 ms | 70% | 101 |
| 40 s, with one machine frozen for 15 s | 116; 601; 1,008 ms | 47; 142; 433 ms | None | 66 |
| 40 s, with a zone cut off for 18 s | 231; 1,797; 2,165 ms | 74; 589; 2,675 ms | 4,624 | 65 |
| The first 20 s once all were ready again, 59 s after a kill of all | 303; 907; 1,059 ms | 124; 1,309; 2,417 ms | 1,635 | 107 |

Against 0.6.0's 232 and 652 ms, freshness was 127 and 418. Against its 82 and 258 ms, a search took 51 and 288. So the medians are within 6% of their musts, and **the search's p99 is 2.2 times its must, and no better than before.**

- **The load** reached 540,000 items a second, or 21,600 a shard. Its items were in after 287 s, the cluster opened after 354 s, and all copies were whole after 438 s.
- **The long rehearsal helped.** In the first minute the compiler took 7 cores, where it had taken 21 to 25. The gateways refused searches in that minute, and next to none after it. The slowest search of the first 20 s still took 2.8 s.
- **Part of the tail may be the load's own.** The three load machines had p99s of 175, 360 and 834 ms. From the 86th second on, the gateways' sampled searches had a median of 45 ms and a p99 of 117.
  The slowest searches came 360 to 400 s into the run, when freshness hardly rose. We did not trace them.
- **Ranking is now the largest cost:** 22 of the 69 cores, and query threads waited another 16. A call took a node 2.7 ms, against 1.4 with a fifth of the items. The bar that spared some of that is gone.
- **10,000 searches a second were too many, although a third of the cores were idle.** Results pages were far too many at 5,000, and that was the first time that their code ran.
- A frozen machine cost one change 1,008 ms, against a must of 1 s. A zone that was cut off kept freshness within its 3 s, but not searches within their 1.5 s.
- After a kill of all, the fleet was ready in 59 s, and refused 1.6% of the searches in its first 20 s. With a shorter rehearsal that had been 32 s and 18%.

## Whose tail is it?

**The question.** The load machines saw p99s of 175 to 834 ms, where the gateways' samples had 117. How much of that is the load's own, now that it has a collector without pauses and times itself?
And what is full at 10,000 searches a second, while a third of the cores are idle? The fleet has 75 machines and 75 million items, and some nodes are profiled, cold and warm.

**The result: the tail is the cluster's, and its machines are simply full.** The build was `a7bff301`, on slow hosts that took 12% of the machines' time. Every check passed.
A search took 84 ms at the median and about 215 at the p99 in each ten seconds, of which 78 and 260 ms (over the whole run) were inside its gateway. The load sent 99% of them within 2.2 ms. Freshness was 200 and 550 ms.

| Cores, of 150, at 5,000 searches a second | |
|---|---|
| Ranking and fetching, 190 µs for a search and a shard | 25.5 |
| The kernel and the tunnels, outside the nodes | 19 |
| Taken by the hosts | 18 |
| The loops, for 70,000 messages a second. Their profile is flat | 16 |
| Workers, mostly for the index | 8 |
| HTTP; the compiler | 4.5; 4 |
| Idle | 51 |

- At 7,500 searches a second 6% were refused, and at 10,000 half. Single machines were full while a fifth of the cores idled, and searches that hubs handed back tripled the messages to them.
- The closed load had half of its shards in after 250 s, and the last after 413 s. Those lay on machines that lost up to half of their time. 150 s later the cluster had still not opened.
- **I wasted half of the run's 77 core-hours.** The load outlasted its command's time limit, and the next step, which I had queued without looking, began to load again. So the traffic did not follow the load directly, and began 23 s apart on the load machines.
- Touching the load's whole heap first took up to 40 s, and was dropped again.

## The way for 128 shards, on 291 machines

**The question.** Relays, with gateways that fetch their own hits, begin at 96 shards, and have run at that size only in the simulator. What do a search and a change take there on real machines, and which stage is slowest?
Can the fleet take the full size's bulk rows, of which 0.6.0 took half? It has 97 shards with only 30 million items, so that the load is short and ranking is cheap, and it switches one setting every 30 s.

**The result.** The build was `891a1353`. Every check passed, and the run took 141 core-hours. The fleet took all 60,000 changes and 168,000 bulk rows a second, which is the full size's share.
Over 220 s from the first second, a search took 76 ms at the median and 2 s at the p99, and freshness was 226 ms and 2.8 s, as one of four load machines saw them.

The time that the hosts took from the machines swung between 40 and 94 of the 582 cores with a period of a minute, and every figure followed it. So settings can be compared only at the same phase. These are the gateways' samples.

| Ten seconds | Cores taken by hosts | A search: median; p99, ms | Hedges a second |
|---|---|---|---|
| The first. About 20,000 searches were refused, and the compiler took 102 cores | 77 | 278; 3,772 | 6,900 |
| The second | 68 | 90; 251 | 2,000 |
| Gateways fetch their own hits: at two low points | 49; 59 | 62; 127. 55; 118 | 1,800; 1,400 |
| The same at two high points | 79; 94 | 112; 260. 86; 205 | 2,400 |
| **Hubs fetch through relays,** at a low point | 40 | **52; 98** | 530 |
| Replicas chosen as before, at a low point | 57 | 58; 125 | 1,500 |
| 10,000 searches a second, of which 1% were refused | 55; 71 | 87; 179. 127; 1,251 | 4,200; 5,900 |
| A zone frozen. 42,000 were refused, with half of the live cores idle | 36 | 348; 2,110. 541; 2,087 | 7,000 |

- **The gateways' own fetches lose,** though the simulator had them ahead by 10 ms. They cost more packets, and make every node talk to every other.
- With 300,000 items a shard, a search still cost each shard 110 µs. So over half of the 190 µs of a large shard is fixed.
- A call's service took 1.3 ms, and the round of ranking 25 to 60. The read of the cut took a hub about 20 ms. The slowest tenth of the machines, which lost 20 to 43% of their time, set both.

## Practice, shipped files and even turns, on 75 machines

**The question.** The fleet now practises as a whole before it opens, ships a closed load's files while it loads, and shares rankings by capacity. Is the first minute then free of refusals, and how long does the load's end take?
How soon after a kill of all under traffic is nothing refused, and what does ranking during the cut's write-back gain? It has 50 million items.

**The result.** Every check passed, and the run took 67 core-hours, with three more machines that loaded one full shard. The build was `6aa40c90` with the search lane's `3c8cd644` and the ranking's latest change.

| | A search: median; p99, ms | Refused | Freshness: median; p99 |
|---|---|---|---|
| The first 10 s, a minute after the load had opened | 379; 2,867 | About 11,000 | Up to 2.1 s |
| **Each ten seconds of the next 160** | **50 to 67; 112 to 188** | None | 145 at the median |
| 10,000 searches a second for 20 s | 141; 847 | **None** | 265; 570 |
| 5,000 results pages a second for 20 s | 336; 3,095 | 64% | 583; 3,846 |

These are one load machine's figures, but for the refusals. The query threads took 16 cores where they had taken 25, with two million items a shard in place of three.

- **The rehearsal halved the load.** A shard took 22,600 items a second until the nodes began to rehearse, and 9,000 for the two minutes that they did. It did not spare the first ten seconds either, so it was deleted.
  All shards but one were in after 220 s, and that one after 279 s. The cluster opened 21 s later, and was whole at 323 s.
- Three machines loaded 7.1 million items in 557 s, opened at 577 s and were whole at 640 s. That is 11,089 a second.
- Ranking during the cut's write-back was switched every 10 s. The cut's mean was 4.2 ms with it and 5.7 ms without, in six windows each. The searches' own times did not show that through their noise.
- After a kill of all under traffic, freshness was within 5 s again after 48 s, and searches were refused for about a minute.
- **Three restarts with 70 s until the traffic refused nothing.** Their slowest searches took 1.9 s (while every node was being profiled), 0.7 s and 0.9 s.
- The second of those had no uncommon traps (`PerMethodTrapLimit=0`), since one node had deoptimised 87 times in the traffic's first second. In the third, every other node had none.
  Those nodes took 169 µs for a search against 120, in smaller batches, and were slower in the first ten seconds too. So the traps stay.

## Shared relays, on 291 machines

**The question.** The gateways' own fetches are gone, and hubs keep a few relays warm and make no extra batches while the fleet is slow. Does a frozen zone still make it refuse searches, and do its first seconds? The fleet is as in the first run of this size.

**The result: nothing was refused,** not in the first seconds, nor with a zone frozen, nor at 10,000 searches a second. The build was `88709c4f`, every check passed, and the run took 126 core-hours.
Two of the four load machines lost up to half of their cores to their hosts, and fell up to 12 s behind in sending. So their figures, and the sums, say little about the cluster.

| | A search: median; p99; worst, ms | Freshness: median; p99; worst | Timed directly: median; p99 |
|---|---|---|---|
| The first 160 s, from two sound load machines | 64; 179; 610. 66; 214; 543 | 175; 530; 690. 182; 569; 941 | 92; 336. 95; 367 |
| The same from all four | 74; 11,182; 14,942 | 194; 1,541; 4,119 | 100; 1,229 |
| The same inside the gateways, for all four | 62; 171; 560 | | |
| 50 s with a zone frozen for 18, from all four | 79; 539; 2,640 | 259; 1,904; 3,482 | 105; 1,435 |
| 20 s of 10,000 searches a second, inside the gateways | 85; 181; 372 | 223; 976; 1,050 | 118; 750 |

- The traffic began 55 s after the load, so the fleet had practised. Its first ten seconds took 73 and 255 ms inside the gateways, against 278 and 3,772 before.
- The slowest searches and changes of the frozen zone came in its first three seconds, and again when it woke.
- Every other ten seconds had slots of 2.7 ms and earlier hedges. They gained 2 to 5 ms at the median and nothing at the p99, for half as many hedges again, so they were not kept.
- A load machine that stalls opens hundreds of connections from its one thread, and may then stay behind for a minute. That is a guess from its times. **Start spare load machines, and use those that lose least.**

## The working fleet again

**The question.** Does the fleet of 75 meet its musts with 100 million items, now that the rehearsal no longer slows the load, and the fleet practises? It has five load machines, of which the three steadiest send the traffic.

**The result** is in [the manual](../docs/sizing.md#100-million-items-on-75-machines). A search took 42 and 119 ms, freshness was 117 and 301 ms, and nothing was refused in the eight minutes. The run took 68 core-hours. Recall@20 was 1.0 on 20 searches.

- The first ten seconds took 57 and 763 ms inside the gateways, and only the first two had a search of over 350 ms. The traffic began 75 s after the cluster had opened.
- The query threads took 18 cores, against 22 for the same items before. The loops took 13.
- **The load ran at 21,000 items a second a shard,** and four fifths of it were in after 294 s. One shard on a slow machine took the last 50 s of that.
  The fifth load machine began 230 s late, because my script waited for "Healthy" and the others had already closed the cluster. So the 438 s are not the load's own time.
- Cutting a zone off cost one second's searches up to 4.4 s, against a must of 1.5. That was not traced.
- Traffic that began the moment all nodes were ready after a kill of all left no time for the fleet's practice, and 256 searches were refused. Three earlier restarts, with 70 s until the traffic, had refused none.
- Results pages are still too dear for 5,000 a second: 2,641 were answered.

## The full size

**The question.** Do 384 machines hold 900 million items and meet Quillmarket's musts? Three things can be seen only at this size: a closed load of 128 shards, relays over full shards, and a full machine's page cache beside the whole traffic.
The run loads the items, and then imports 200 million rows beside 80,000 changes and 5,000 searches a second. It goes on with twice the searches, results pages, an emptied, a frozen and a killed machine, a zone that is cut off, and a power cut of all.
Six machines rehearse the script first.

**The result** has [an entry of its own](full-size-0.7.0.md).

## A copy that yields to searches

**The question.** At the full size, the repair of one emptied machine filled the two that were left of its shard, and the whole fleet refused searches. Does a copy that slows down while its sender's searches lack cores end such refusals?
Two clusters of three machines each load 7.1 million items, which also times the first load again. Each then loses a disk under traffic, and switches the new rule every 20 s.

**The result: it does not,** so the rule was taken back. It is commit `7525be77`. The traffic was 800 changes, 2,000 bulk rows and 2,000 searches a second. Every check passed, and the run took 7 core-hours.

| | The first cluster | The second |
|---|---|---|
| First load, items a second | 13,290 | 10,479 |
| The emptied machine was whole after | 160 s | 316 s |
| Searches refused during the repair | None | About 140,000 |

The first cluster's sender had time, so the rule seldom applied. To give the second the full size's shortage, a busy loop ran on both of its remaining machines.
With the rule its sender sent 48 MiB a second, and 800 searches a second were refused. Without it, it sent 68, and 500 were refused. Each figure is the mean of eight windows of 10 s, which varied by a factor of four.
The copy of staging's store kept its pace throughout, so a rule for both copies is untried. Both clusters also refused searches in the first five or six seconds after their loads.

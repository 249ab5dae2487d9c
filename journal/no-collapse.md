# No collapse: admission at the hubs, and one budget for retries

## The problem

Two collapses were known. Three hundred restarted machines failed most searches for a minute. And three dense machines that can answer 2,481 searches a second
answered 369 when offered 5,000, while the benchmark's probes were refused with the rest.

## The simulator first

A simulated node now has two cores. Tasks, packets, first contacts, indexing and ranking cost time, and a restarted node is ten times slower until it has worked for 30 s.
Ranking a shard costs 4 ms, eight times the real figure, so that fewer searches need simulating. So the cores could rank 1,500 a second at most. The commit
"Give the simulator a cost for CPU, and a scenario of overloads" has that alone, and collapses. All figures are from seed 1.

My guess was that searches fed themselves. They do, but **the cut's reads collapsed first.** A round asked every keeper again each 100 ms. Once a keeper's queue was longer than
the calls' timeout of 1 s, no answer was ever used, and the queue never drained. When the keepers had at last warmed, the second collapse began: gateways gave up on their slow hubs and
asked all nodes themselves.

| | Before | After |
|---|---|---|
| 48 nodes restart: first search answered; worst messages a second, against 35,000 as usual | After 10 s; 57,000 | After 2 s; never more than usual |
| 384 nodes restart: first change served | After 46 s | After 10 s |
| The same: the promises hold again | No search was answered in 50 s, when the run was ended | After 36 s |
| The same: worst messages a second, against 195,000 | 933,000 | Never more than usual |
| 1,000 nodes, warm, with the usual searches | Collapsed by itself: 83 answered in 2 s, with 2.1 million messages a second | None failed |
| 1,000 nodes restart | Nothing served in 28 s, when the run was ended; 760,000 messages of the cut a second | First change after 22 s; the promises hold after 50 s |
| 384 nodes, 15,000 searches a second offered: answered; worst freshness | 90; 2.3 s and rising | 950 to 1,080; 0.27 s |
| 1,000 nodes, the same | Not run | 950; 0.32 s |
| 384 nodes, a zone frozen: slowest search; worst freshness | 2.1 s, and 3 failed; 0.94 s | 1.7 s, and none failed; 1.5 s |

The runs before had 600 searches a second as their usual load. So had the restarts of 48 and 384 nodes after; the other runs after had 450, since 600 is more than two zones can rank.
So the last row's sides are not equal. It misses the 1.5 s for a search, which was not traced, and its freshness is worse than before: some retries wait for the budget.

## What was built

The first four went in together, and were not timed apart.

- **One budget** (`Spares`). It earns a tenth of the answered calls. A hedge without budget is not sent. What must be done waits 300 ms and then goes.
  A strict budget was rejected on paper: an outage drains it, and the calls that waited could then not resume.
- **The cut's rounds** ask a keeper that owes an answer again only if the budget pays.
- **Hubs admit.** A limit for each gateway cannot work in a fleet. Each sees a search or two a second, so it learns slowly, and one search from each of a thousand is already too many.
  Six hubs see all. Gateways now follow only the wait in their hub's line, and limits below one search are gone.
- **A gateway runs a wide search itself only if the budget pays for every call.** Its patience with hubs doubles with each that it has lost. Hubs exist while no node is ready.
- **Kinds share by work.** Replies say what they cost, and the kind with the least recent work goes next. The old rule called a kind rare by its share of the searches *let in*. So when the limit fell,
  probes were no longer rare, were refused, were repeated, and became less rare still. A test with a wait that searches do not cause shows it: 249 of 250 cheap searches were refused, and now none is. The dense machines were not run again.
- **The limit has a floor** of 24 searches in all, which is what gave those machines their 2,481. It could fall to an eighth of a search, for waits that other reads caused.
- **A shard's window** begins at 1,000 changes, and shuts while the backlog is a second late, not only after a release that was two seconds late.

| Later step, at 384 nodes | Gain |
|---|---|
| A hub's target wait of 100 ms, gateways that follow only the hub's line, and a rest of 200 ms after a refusal | A flood's answers rose from 740 a second to about 1,000, and the hubs' messages halved |
| Paying only for the keepers that are really asked, and avoiding the zone of a lost hub | A frozen zone's slowest search fell from 4.1 s to 1.7 s, and its freshness from 2.5 s to 1.5 s |

## On real nodes

Three nodes of two cores, on a machine with a load of 50 to 130 whose other work also used these cores. Each figure is one run, and every run passed its checks.

| | Before | After |
|---|---|---|
| 200,000 text changes a second offered to new nodes, which took 18,000 to 26,000: worst freshness from the acknowledgement | 8.7 s | 4.4 s; 6.3 s in a second run |
| 250,000 offered to nodes that had run for 25 s, and took 62,000: the same | | 3.2 s |
| A flood of searches 25 s after a load: answered a second; freshness p99 | 2,549; 0.81 s | 2,546; 1.6 s |
| The same on nodes that had run for 50 s | | 4,224; 0.59 s |
| One of three frozen for 8 s, two runs: worst freshness; slowest search | | 0.76, 0.69 s; 0.27, 0.26 s |

The flood was 30,000 searches a second, but `bench` keeps at most 1,000 open, so nearly all waited and few were refused. With 24 at a time the same cluster had answered 2,531.
Nodes that were still compiling missed the 1 s in all four runs, with 1.2 to 1.6 s. The one run before met it, so this may be a loss and not noise.

## What did not work

- **A search's whole delay as the signal,** to see the queues of busy loops, and then that with a target of 10 ms (`f48f0a97`). The limit fell from 40 to 90 searches to about 45, and then to 20.
  Freshness p99 on half-warm nodes stayed at 1.2 to 1.5 s, and warm ones gave 0.81 s and 3,419 a second. So the searches that are let in are not what delays a change there.
- **A first limit of 4 at a hub** refused 445 searches when 600 a second began at once, where 16 refused 166. That still split a burst of twenty in two, so a hub now starts at 32. The figures above are for 16.
- **Shutting a shard at twice its window** refused writes after 2,000 changes while the cut stood still. An outage of search must not stop writes so soon, so 10,000 stays.

- **A small start at every gateway, and turns that are held through a stall.** A new cluster's first searches wait 1.5 to 3 s, probably for the table of words, and that turned the pause into refusals.
  So only hubs and a fleet's gateways hold their turns, and a few gateways begin at 32 as before. A new `cluster start` cluster got 4,444 changes and 300 searches a second, at a load of 90 to 160:

| | Searches refused, of 3,600 | Worst freshness, s |
|---|---|---|
| Before | 48; 27; 170 | 4.6; 4.0; 4.9 |
| A first limit of 16, and turns held | 475; 847 | 2.5; 3.6 |
| 16, and turns freed | 154; 120 | 1.9; 1.4 |
| **32, and turns freed** | 0; 75 | 3.3; 3.5 |
| The same at a load of 50 | 0; 34 | 2.7; 2.1 |

The machine was too busy to say whether 32 costs freshness. The target of 2 s needs a quiet one.

## What is left

- The four ways round a cut link were still four. They are now [one](detours.md).
- The budget's floor of 10 calls a second is each node's, so a thousand nodes together may still send a few keepers or deputies 10,000. Heartbeats do not draw on it.
- At 1,000 cold nodes the first 22 s pass before a change is served. The keepers and deputies meet every node, at 20 ms each.

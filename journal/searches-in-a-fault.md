# A fleet's searches when machines are lost

## The problem

On [24 full machines](dense-runs.md), losing one machine of a shard refused searches, and a frozen zone held one for 2.3 s. The simulator showed neither, since its machines were all alike and its searches few.

## The method

`simulate --scenario uneven` sends 5,000 searches a second to machines whose speeds are up to three times apart, and which stall for about 10 ms each second. The runs below raised a shard's ranking from 350 µs
to 400 or 450, so that the weakest shards are nearly full without a zone. Each cell is one run, and any change of the code gives a seed another run. **All figures are simulated.**

## Why searches were refused

A search needs every shard, so the shard with the fewest free cores sets the rate. The routing put further work on just that shard, just when it had lost a machine.

| Cause | Mend |
|---|---|
| A hub's own gateway judged the nodes' wait by its target of 40 ms, and not the hub's line. Its limit fell to the floor, and its clients were the p99 | It follows the line, as other gateways do |
| A hub could lie in a shard that had lost a copy. Relays lay anywhere, also on slow machines and beside hubs | Both go to the shards that can spare the cores. A relay is the fastest machine there |
| A hub ranked only once its peer took four times as long | Or 15 ms longer |
| Each death chose other hubs, and all gateways moved at once. One new hub answered nothing for 0.6 s, probably since its word statistics needed the control group | Gateways move one by one within 12 s, and not at all while a zone is away |
| Renewing a slow batch's views, and any batch with one retried search, called every node from the hub | They use the relays. This was found by reading |
| Hedges kept a nearly full shard over its capacity: 1,118 calls a second, where 340 had done. A cold node looked the best target for one | A hedge needs a replica that would have answered four times over, and not twice. Only a first try may warm a node |

| 78 nodes, 450 µs: searches failed; the slowest | Before | After |
|---|---|---|
| A zone freezes and wakes, seed 1 | 3,543; 2.2 s | 0; 0.87 s |
| Seed 2 | 1,097; 1.4 s | 0; 0.74 s |
| A relay freezes and wakes, seed 2 | 471; 1.4 s | 0; 0.24 s |

They were not all timed apart. At 350 µs, a frozen zone's p99 was 723 ms at first, and 644 with fixed relays that also carry renewals. The mends for the hub's own gateway and for moves made it 427.
Sparing short shards and the 15 ms then took its median from 240 to 85 ms. Four times over against twice gave a slowest search of 0.87 and 0.74 s against 1.03 and 1.06.
Preferring as relay the machine that has run longest took the p99 beside a cold node from 240 to 123 ms.

## On 192 nodes, admission refused too

At 400 µs, seed 3, with the zone frozen 4.5 s after the first search:

| Step | Failed; the slowest | What the run showed |
|---|---|---|
| The mends above | 715; 1.5 s | Zones alternate by address, so each hub had the gateways of one zone, and two hubs got three quarters of the searches |
| Each hub has gateways of all zones, and gateways rest at 3,072 turns in all, not 512 | 632; 1.5 s | A hub's line of over 40 ms cut some gateways' limits, and those refused |
| A hub's line counts only past 400 ms, unless the hub is refusing | 0; 1.3 s | But admission's tests failed: searches that pass no hub built a queue of 3.5 s on the nodes |
| Only kinds that pass a hub get the further turns | 1,354; 1.5 s | One hub had a limit of 124 and the others about 300. It grows slowly while waits are over 50 ms, so the row above was partly luck |
| A hub may have open what it has lately answered in 300 ms | 1,157; 1.3 s | Its rate is remembered over 5 s, so it had proved only about half of it |

With the zone frozen after 14.5 s, seeds 3 and 5 failed 22 and 258 searches with those 300 ms. With 450 ms, which was kept, none failed, and the slowest took 1.14 and 0.47 s.
So a nearly full fleet may still refuse searches if a zone fails within seconds of a jump in their rate.

## What did not work

- **A budget of hedges for each node** (`kept/hedges-by-node`). Once it was spent, a search waited out a replica's whole stall of 500 ms.
- **Trying an idle replica more often,** by a half-life of 150 ms for its times. The p99 was 94 ms against 88. It might keep a dense machine's pages warm, which the simulator cannot show.
- **Hedging sooner,** after 10 ms and three times the median call. The p99 was 91 ms against 94, and that was the run in which hedges overloaded a shard.

## What is left

At 500 µs a shard's two slower machines cannot rank 5,000 searches a second, and no routing helps. Only a further copy would.

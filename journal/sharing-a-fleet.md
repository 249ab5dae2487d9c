# A fleet that is short of time: shares by capacity, and no more work when slow

This follows [Hubs take turns](hubs-take-turns.md), whose design was quick on a calm fleet and broke down on a busy one.

## The problem

| Run | What happened |
|---|---|
| 75 real machines, 10,000 searches a second | 23% refused, and half on slower hosts, with a third of the cores idle |
| 291 real machines, a zone frozen | 42,000 refused, at a median of 350 to 540 ms, with half of the live cores idle |
| The same, in the first 10 s | 20,000 refused |
| 123 simulated nodes, a zone frozen | [1,119 refused](bugs/frozen-zone-refuses-searches-with-relays.md), and a slowest search of 2.2 s |

No one resource was used up. In each case a few machines were full, and **the fleet answered slowness with more work for just those machines.**

## What the real machines' samples showed

- **One replica ranked, and two idled.** Every hub chose a shard's quickest replica. At 5,000 searches a second its query threads ran for 0.7 to 0.8 of a core and waited for up to 1.4.
- **The turns were not even.** Three or four of twelve hubs always shared 2,200 searches a second, which waited 10 ms where the others' waited 3. That is one gap of 20 ms between turns, which clocks that differ would leave. We did not measure the clocks.
- **Handing back tripled the hubs' messages** at 10,000 a second, since every hub had a line.
- **A slow fleet sent more batches:** about 580 a second in the freeze, in place of 250. Searches that left a hub's line, or missed their turn, set off out of turn. A node's capacity fell from about 8,000 rankings a second to 3,500, since a batch of five is mostly packets.
- **Admission then held back the wrong thing.** Fewer searches made smaller batches and no fewer packets, so the limits fell and brought no relief.

## The rules now

1. **Replicas share by capacity.** Each reports its rate, and its pace while it had work. The quickest is filled to half, then the next, and beyond that all in proportion. Any mixture of such shares overloads nobody, so callers need not agree. A backlog lowers the reported capacity at once.
2. **A hedge needs a reason to think that it helps.** A replica is hedged only by one that is not full, unless it is silent. A relay is hedged only if it is silent, or the first that is late at its hub for 2 s (added after the figures below, for a lost call). It is hedged once, by another relay, and at the price of all its calls.
3. **A slow hub sends no batch out of turn,** and gateways let at most 30% of their searches be handed back.
4. **A passing backlog waits on the nodes,** where it is shared evenly and stays in batches. Hubs excuse 200 ms of it until they refuse, and a node has room for 4,096 searches in batches.
5. **Hubs are twice as many** (25 of 75), count their turns by one clock, and are passed over while their loop or their shard has no time. A search that one refuses tries another.
6. **All hubs share twelve relays for each range,** which keep their connections while idle. Gateways no longer fetch their own hits.
7. Relays and hubs add up facets and tallies. A keyword facet had sent 500 keywords from every shard all the way to the gateway.

## What each change gained

All figures are simulated, and each is one run. Any change of the code gives a seed another run, so only large differences mean anything.

| `uneven`, 123 nodes, seed 1, a zone frozen | Failed | Median; slowest, ms |
|---|---|---|
| Before | 1,119 | 275; 2,210 |
| Shares by capacity alone | 1,835 | 298; 1,757 |
| Silent relays only, without shares (frozen earlier, four seconds) | 1,851 | 85 to 520; 3,134 |
| Both (the same) | 0 | 40 to 177; 1,662 |
| Both, with 30 hubs in place of 20 | 0 | 323; 1,969 |
| Rules 3 to 6, but a relay is hedged at once unless its range was late the last time | 219 | 451; 1,915 |
| **All** | **0** | **89; 672** |
| With fewer probes, and hubs that skip a turn while four batches run | 0 | 130; 1,022 |

| `cold-hosts`, 75 nodes, six seconds | Failed | Median in each half, ms |
|---|---|---|
| Twelve hubs, without shares; with them | 287; 301 | 410, 747; 481, 848 |
| 25 hubs | 1,325 | 456 in the second |
| Hubs that are behind are passed over, and hand-backs are limited | 1,313 | 347, 268 |
| Room for three times the burst, and no hedges to full replicas (other hosts from here on) | 500 | 386, 418 |
| Hubs bear a wait of 300 ms | 0 | 387, 152 |
| A hub among many starts no lone search at once | 0 | 352, 132 |
| **All,** seed 2 | **0** | **206, 106** |

At 10,000 searches a second on 75 nodes, the median and p99 were 92 and 175 ms before, 104 and 219 with shares, and 67 and 137 with shares and 25 hubs. So **there the hubs' loops were the limit, and shares alone gained nothing.** Other hosts gave 100 and 229 on a later build.

**On 291 real machines,** with only the first forms of rules 1, 2 and 7, hubs that fetched through relays took 52 and 98 ms. Gateways that fetched for themselves took 55 to 62 and 118 to 127, on ten more cores. The simulator had said the opposite. `891a1353` is the last design that has those fetches.
Shares against the old choice made no difference there, since ranking was cheap.

## At the full size

`busy-hosts` at 5,000 searches a second, for three seconds. No search failed, and every page was checked. The musts are 70 and 150 ms, so **the median is missed.**

| Nodes, seed | Median; p99, ms | Ranking; fetch | Messages a search | At the busiest node, a second |
|---|---|---|---|---|
| 384, 11 | 81; 157 | 38; 26 | 20 | 2,400 |
| 384, 13, on the last build | 72; 135 | 35; 23 | 23 | 2,700 |
| 384, 11, with slots of 2.7 ms and hedges at 1.5 times the median | 73; 145 | 34; 24 | 27 | 3,300 |
| 384, 11, with those hedges and fewer hubs passed over | 75; 150 | 36; 25 | 23 | 2,700 |
| 1,000, 12 | 87; 151 | 42; 26 | 46 | 3,300 |

Neither variant was kept, since a packet costs real machines more than simulated ones. The gateways' own fetches had given 64 to 66 ms here, on other seeds and with 38 messages.

At 0.6.0's level, 123 nodes answered every search for the first two seconds of a frozen zone, the slowest in 898 ms. The run then ended on the check of deleted items' remains, which seems to assume 0.7.0's level. No real node of 0.6.0 took part.

## What failed, and wrong guesses

- I expected herding on replicas to explain everything. It mattered only once relays were no longer hedged while they waited.
- **Hedging a relay at once, unless its range was known to be full,** failed twice. Any report of fullness comes half a second late, and by then the hedges have built the backlog. One frozen relay cost 39 searches and a median of 314 ms.
- **A node's room for 1,024 searches** was 200 ms of a fleet's traffic. Once hubs excused as much, both live replicas probably refused batches, which were then ranked again on all shards. I inferred that from the retries, and did not count the refusals.
- More hubs made a cold start worse by themselves, since each had a smaller limit and a line of its own.
- Laying the shares out by the nodes' names, and not from the quickest, was worse: 118 and 299 ms against 104 and 219.
- One lost hub used to put its whole zone out of use for as long as it was lost. Now the zone's other hubs are probed.

## What it costs, and what is left

- In a tenfold flood on 24 nodes, the slowest answer took 3.9 s against 1.5, at the same rate of answers. That was measured before the excuse was tied to not refusing.
- A fleet that starts ten times too slow [sent more messages than before](bugs/cold-fleet-multiplies-messages.md), which is mended since.
- With about as many hubs as shards, slow machines make hubs share a shard: 4 of 30 did on 108 nodes of which 30 were slow.
- Sockets and TLS stay on the loop. A real hub's loop ran for at most half a core, and its profile has no hot spot.
- A hub that gateways pass over leaves a gap, and the next one gets a double batch. At 384 nodes a quarter of the turns go unused.
- A cold hub can still hold a few searches for 2 to 3 s, and a young cluster's hub can wait 3 s for word statistics while the control group has no leader.

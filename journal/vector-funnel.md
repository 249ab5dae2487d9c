# A vector search that reads less

## The problem

With [clusters](vector-clusters.md), a viewer's filtered vector search still cost 4,100 µs at 4 million items. Vector searches
are a tenth of the mix, and on 48 machines they were 35% of the query threads' CPU. Over half of that was page faults in records.
The aim was a third of the CPU, and then a tenth, at a recall@20 of 0.95, with writes no dearer.

## The roofline

At 4 million items a topic has 4,000 vectors, of which the usual filter accepts 200. By arithmetic, a search must read:

| Step | Amount | Cache lines at random |
|---|---|---|
| The centres' signs | 5,700 × 24 bytes, in order | None |
| The topic's sketches | 4,000 × 32 bytes, in order | None |
| Codes that the sketches cannot rule out | About 1,500 × 132 bytes | 4,500 |
| Tests of the filter, best first | About 500 | 2,000 |
| Records: a few more than the ten shown | 13 | About 300 |

That is 260 KB in order and 7,000 lines at random. With ten misses in flight at 100 ns, and 10 GB/s, it comes to about 100 µs.
So the search is bound by the latency of memory, not by arithmetic. On the shared machine of these runs a test of the filter took 370 ns
and a code 115 ns. **The result is about ten times this bound**, and no quiet machine was free to tell how much of that is the machine.

## Results

`bench-queries --only vector`, mean CPU in µs, both builds with the JDK's vector module. The machine's 32 cores had a load of 30 to 90.

| Items | 0.2.0 | Now | Share | Recall@20 |
|---|---|---|---|---|
| 2 million, three alternated runs | 4,289, 3,505, 3,678 | 1,616, 1,529, 1,349 | 0.37 to 0.44 | 0.997 |
| The same runs' medians | 3,869, 3,319, 3,537 | 1,156, 1,063, 911 | 0.26 to 0.32 | |
| 4 million, **one run each, half an hour apart** | 7,622 | 1,404 | 0.18 | 0.997 |

So the third was seen at 4 million, but not shown by alternated runs, and it is missed at 2 million. The tenth is missed.

A throwaway program timed the scan alone: 500,000 vectors of 128 dimensions, each replaced once on average, 20 neighbours, and
filters that cost nothing. That flatters 0.2.0, which tests more items: 2,865 against 532 in the second column of the first row.
Times are in µs. Ranges are of three runs side by side, and single figures of one.

| Data | No filter | 1 in 20 | 1 in 300 | Lowest recall now |
|---|---|---|---|---|
| 1,000 topics | 1,204–1,363 → 156–190 | 1,119–1,534 → 320–430 | 506–725 → 320–396 | 0.984 |
| Noise | 13,000–16,700 → **14,300–16,800** | 6,200–9,200 → **7,600–9,600** | 601–695 → 444–589 | 0.976 |
| 20,000 topics | 10,628 → 7,884 | 7,624 → **9,247** | 767 → 501 | 0.987 |
| No topics, variance falling as 1/i | 7,624 → 6,185 | 4,467 → **5,405** | 647 → 340 | 0.988 |

**Data without clear topics gains little, and under a wide filter loses a fifth.** At 2.7 million vectors, noise kept a recall of 0.973
to 0.987, at 48, 33 and 5.6 ms. Real embeddings were not run this time.

A write, with all its background work, cost 12.7 to 14.9 µs against 12.8 to 17.8 on topics, and 12.2 to 19.7 against 14.7 to 20.7 on noise.

## What changed

The first three landed together, and took 4 million items from 7,622 to about 2,000 µs. They were not timed apart.

1. **The log is sorted too.** It holds up to a third as many vectors as the run, and every search scanned all of it. A short job now sorts its
   sketches by the run's clusters, and the merge keeps that work.
2. **Centres are screened by their signs**, in loops that the compiler vectorizes. A search compared 400 of 13,400 codes of centres, where it had compared all.
3. **The best slots go first**, to their codes and then to the filter, in bands. The threshold rises after a few hundred tests.

The next three took it from 2,005 to 1,404 µs, in a run that began with a forced training, and so with an empty log.

4. **Idle centres are dropped.** A counter showed that over half of the clusters held one vector or none. A centre that is seeded inside a topic loses every
   other member to the topic's mean. Dropping them left 1,900 of 4,480 a shard, which also pays for the sorting in each write.
5. **The first round takes one topic whole.** A fixed four clusters took a stranger's too, with no threshold to skip it by.
6. **Items are looked up in a batch**, so that their cache misses overlap. Its own gain was not timed.

On a fleet:

7. **A node of a fleet ranks few neighbours** ([a floor](sections-and-tiers.md#a-floor-for-vectors) has replaced this). Of 24 nodes, each was asked for five or six, and read a record for each and for its near ties. Now it ranks three,
   and adds a fourth with its code's score. If any node's extra one reaches the page, the gateway asks all again in full, which by arithmetic happens
   in one to five searches in a hundred. So every score that is shown is exact. This was tested on simulated nodes, and not timed.

## Wrong guesses, and what was not built

- A faster threshold lowered recall. The old scan compared its first 768 codes whatever their sketches said, which hid the sketches' losses. A test of a
  filter that rejects all near vectors fell to 16 of 20. Sketches are now trusted to 1.75 deviations, not 1.5, which is the likely cause of the loss on noise.
- Sorting the log made writes a quarter dearer at first: 22 against 17.5 µs. It re-sorted too often, and sorted what a new training then threw away.
- Going from an accepted item to its slot was guessed to cost 12 scanned slots. With that, noise under a filter took 23 ms against 12. It is 24 again.
- The benchmark had run without the vector module that nodes have. It has it now.
- Exact scores could be left to the fetch, so that only the page's contenders are read. It would save about 50 of 75 reads a search on 24 nodes, and needs
  the gateway to rank twice.

## Left

The mean is far above the median because of narrow filters. When a topic holds fewer accepted items than are wanted, the last neighbours are strangers, no
cluster can be skipped, and the search visits every accepted item, for about 7 ms. That was 2% of searches at 4 million items, and must be more at 2 million.
Records are a third of what remains: each is read once for its exact cosine, and again to be shown. Sketches stored by word, not by slot, would let the compiler vectorize the scan, which is what data without topics needs.

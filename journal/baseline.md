# The baseline

The tag `baseline` is commit `68c0cd7`, the first that ran the main job end to end with every check of its
answers passing. It keeps each record as one Lucene document, refreshes for each generation, holds the cut in
the control group's log, and caches staging's rows as objects. Later versions are measured against it.

**It was right, and too slow.** On 3 nodes of 2 cores of a busy machine, with 500,000 items, 4,444 changes and
100 queries a second, it fell behind: one run of 40 s, 4,165 changes a second acknowledged, p99 freshness 29 s,
1,436 µs of CPU a change, and a quarter of the queries failed. So the first version did not keep the 5 s. It
was tagged anyway, rather than tuned, because its index was about to be replaced.

| Three runs each, quiet machines | `baseline` |
|---|---|
| Changes a second, flat out, 100,000 items | 13,600; 13,400; 20,500 |
| Changes a second with p99 within 1 s, 200,000 items | 1,170; 1,510; 1,360 |
| Freshness p99 during a bulk load, 200,000 items | 7.0; 5.2; 2.8 s |

The first two rows differ tenfold, and that was the lesson. Much of the layout's cost is for each refresh and not
for each change, so it looks tolerable exactly when generations are huge and the index is seconds behind.
[The index's layout](index-layout.md) and [fresh text](fresh-text.md) tell what replaced it.

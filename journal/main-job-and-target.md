# The main job, and how it is timed

**The job:** keep every item's whole record searchable as 12 sources change it, while bulk
loads and queries run. **The figure:** p99 freshness of the worst source during a bulk load. It must be within
1 s, and the goal is 250 ms. **The second figure:** changes a second per core within that limit, counting all
three staging and three search copies. It must be 5 times OpenSearch's, and the goal is 10.

Why these two: a team without Freshet would write version-guarded updates into OpenSearch. A prototype of that
took about 830 changes a second a core, and fell 10.6 s behind beside a bulk job of 800 rows a second. Viewers
expect 5 s. Throughput alone would reward a system that lets its index lag, and pooled freshness would hide
every takedown behind the view counters, which are half of all changes.

## Decisions

**The version is the change's number.** The first sketch kept a version counter for each item and group. That
needs shared state between sender threads, and makes a change depend on all earlier ones. With the number as
the version, change n is a pure function of n. A late change is one with an earlier number's version, a
duplicate is change n-k again, and a later run rebuilds its ledger by replaying the numbers.

**Load machines thin one stream.** If each drew from its own Zipf distribution over its own items, eight
machines would make eight lukewarm items in place of one hot one. So each walks the whole stream and sends the
items that it owns. A test holds the union of the parts to the single stream.

**Deletions take the oldest item.** Random deletions would sooner or later hit the hot items, and every later
write to those is answered `deleted` at almost no cost. That would have flattered the rate more the longer a run
lasted. A sliding window keeps the index at its size, and a few late writes still aim at deleted items.

**There is no queue in the generator.** The backlog is the distance between the next change and the one that is
due. It takes no memory under overload, and a probe cannot overtake it.

**Probes are found in two steps.** These were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Poll a search for each probe's value every 5 ms | 130 probes a second at 50 ms each is 1,300 searches a second: a load of its own |
| One search with the write's token in `wait_for` | Cheapest, but the system under test then knows what is being timed. It has no meaning for a lookup or for the peer |
| Get by id | Says nothing about the text index, which is the slow part |
| One search by id for all open probes, then one by value | At most 330 searches a second, and every error is against the cluster |

**The checker is tested by flaws.** `DriverTest` runs the driver on an in-memory index that loses writes, forgets
deletions, lets the last write win, serves an old value under a new version, or has one lagging node. Each
flaw must fail the check that is meant for it.

## What went wrong

- **The probes cost more than was claimed.** The bound above was 330 searches a second, and the first run under
  load counted 460. Once a search took longer than the 5 ms between polls, several polls saw the same probe and
  each confirmed it. At nearly 2 ms of CPU a search, that was perhaps a tenth of the cluster. Now a probe is in one poll at
  a time, and the gap between polls is a tenth of the recent freshness.
- **The search for the highest rate stopped too early.** Three tries with steps of 30% reported 25,863 changes/s
  when the next rate up had been 36,767. It now closes in to about a tenth.
- **A flood cannot be judged by the clock in CI.** On starved cores the defended cluster failed the freshness
  limit too (p99 6.1 s, against 7.8 s without pacing). `BulkPacingTest` freezes the only search node instead, and
  counts the rows that get ahead of a live edit: at most 4,000 of 80,000 with pacing, and all without.

The generator offers 200,000 changes a second with 1.2 cores, measured against a server that only counts lines.

## What the long runs showed that the short ones did not

- Rates that held for 20 s failed over five minutes on four machines of six, each time through stalls of 1 to 3 s.
  So a published rate is always confirmed at full length, and lowered until it holds.
- On one core and 4 GiB, the first 14 minutes of a 30-minute run looked healthy. The rest did not.
- A wiped node was called healthy 5 s after it started, with 1 MB on its disk. Timing a rebuild found that, and
  `d634d64` fixed it.
- The flood scenario at full size has given a p99 of 1,082, 832, 529, 662 and 1,033 ms as the pacer changed, the last
  three on one build. Its limit of 1 s was left as it is, so it still fails on a slow machine.

`docs/reference/performance.md` has the figures.

# What ranking costs on a dense shard

Figures are mean CPU from `bench-queries`, on three cores of a machine whose load was 40 to 150. Each is one run, unless several are given, and runs differ by a fifth.
"Before" is `0e6fa4f7`, and "after" is `5cb34197` or within a few lines of it.

[A later round](results-page.md) took in the translations, and mended some of what is called open here.

## The tutorial's page

It must cost at most three plain pages at 7 million items. Over half of it was a facet on tags, in which each match took several reads of memory at random.

| ms, in eight shards, alternated | Plain page | Tutorial's page | Ratio |
|---|---|---|---|
| Before | 15.9; 16.3; 16.6 | 61.0; 56.7; 50.0 | 3.8; 3.5; 3.0 |
| After | 8.4; 8.6; 8.2 | 21.3; 22.3; 21.3 | 2.5; 2.6; 2.6 |
| With translations too, which are not merged | 4.8 | 18.5 | 3.8 |
| After, in three shards | 4.0 | 14.3 | 3.6 |

**So the ratio holds only in eight shards, and partly because both pages pay for joining eight shards' keywords by their text.** The tutorial's page counts four times as many matches, and ranks 100 hits by loose bounds,
so whatever cuts a cost that both share raises the ratio. Remembering how each shard numbers the others' keywords (`9c70871c`, on `kept/keyword-translations`) takes 3 to 4 ms off both pages.
It was left out because it breaks the ratio, and no test has run on it. A node with one shard gains nothing by it.

| Change | Tutorial's page, ms |
|---|---|
| Keywords listed in the order of the docs, a window at a time | About 56 to 29 |
| Tiers of all segments in turn; a boost's filter asked before any column; near spellings remembered, and sought from the last seek | 24 |
| Scoring is put off while it raises no bar; short lists are merged with a batch, and not searched | 21 to 24 |

The changes within a row were not timed apart. Viewers' words stayed level: 65 and 78 µs before, and 62 and 75 after, side by side with the folders swapped.

An item keeps its doc when its tags change. So the writer marks the items whose keywords have changed, and those are read the old way. After one change for 32 items it starts a new set of marks, and the windows are listed anew.
A window is listed only once reading its matches has cost as much as listing it would. Counting now takes about 10 ns a match. By arithmetic, its 16 bytes a doc at 10 GB/s would take 4.

Not built: counting the docs that do not match, which would save about a quarter of the counting; and bounding `match: best` by a doc's field lengths. Its bound is about 1.8 times too high, but a field of two words keeps it nearly so.

## Vectors

| µs | Before | After | Words, after | Recall@20 |
|---|---|---|---|---|
| 47,000 items, as one of 128 nodes | 204; 231 | 118; 120 | 27 to 52 | 0.996 |
| 1 million without topics | 3,649 | 2,308 | 117 | 0.989 |
| 7.1 million in three shards, with parsing and records | | 385; 505 | 321; 516 | 0.993 |

Within the workload's mix, without parsing and records, a profile of the last row gave a vector 2.3 times a word search, both before and after. **So twice is met only when vectors are timed alone, and noise misses it by far.**

The small shard's cost was not set-up, as we had guessed. It has fewer clusters than topics, so it swept its whole section. A floor from the other sections' near slots gave only 257 to 197 µs, since loose clusters still could not be skipped.
A copy of each swept section's sketches, word by word and 30 bytes a slot, then gave 112. Pricing a sweep by those copies, and reading centres ahead, showed no gain through the noise.

On noise, 50,000 copied sketches take 150 µs to read at 10 GB/s, which is a word search already. One bit a dimension then leaves thousands of codes to read at random. We put the bound of this design at five word searches, and it is at twenty.
Words with a vector went from 15 to 11 ms there, and did not gain at 7 million items.

## Other kinds

A word within one field cut down all its postings at its first use. A search that only ranks now tests its few hopeful docs, until that has cost as much. At 7.1 million items the mean went from 39 to 2.8 ms, with a longer warm-up in the second run.

Not mended: a first one-letter prefix still merges all its postings whatever the filter, and a deep page of words scores every earlier hit again. Paging through all matches was not timed again.

## Page faults

Ranking's files are no smaller. On a real column, 30% of the major faults were records for exact cosines, 18% fetches and 31% words, and records held 1.7 GB of the page cache.

By the kernel's source, reclaim ignores every use of a page through a mapping that is advised as random (`vma_has_recency`). Postings are mapped so, and thus age as cold records do.
`-Dfreshet.rankingCountsAsUsed=true` drops the advice for ranking's files. A fault then reads the disk's `read_ahead_kb` around its page, which can be 8 MB. It is off, since [one pair of columns](dense-runs.md) could not tell its gain from the difference between machines.

# Long texts

## The problem

A title's edit cost 5 to 7 times as much beside a transcript of 3,000 words as without one, and three nodes fell behind on long texts at 4,444 changes a second.
Staging, the fetch and the record log already leave an unchanged group alone. The text index does not: an item is one document, so an edit inverts all its text again.

All figures are single runs on a shared machine of 32 cores, whose load varied between 30 and 130. Prefer CPU times to the rest.

## What the profile showed

| Of a node's samples in Java code, on `bench --mix long` | Cause | Now |
|---|---|---|
| 6 to 8%, reading positions in drains | A word's repeats were a linked list of 8 bytes each, which was walked twice | A long text is grouped by term, and its gaps are encoded as they will be stored (`TextTerms`, `Repeats`) |
| 8%, counting words for statistics | A segment of under 4,096 docs had every posting visited, however long its docs | Not if it has over 40,000 terms |
| About 4%, probably growing arrays | Scratch space was dropped after each long text | It is kept up to 80 KB of text |

The new postings alone, in `bench-index --mix long --items 24000 --rate 8000`, side by side. Both ran late for lack of cores.

| | Before | After |
|---|---|---|
| Applying, µs a change | 65.6 | 57.5 |
| Drains and merges, µs a change | 41.4 | 23.6 |
| Heap at the end, MB | 536 | 328 |
| A ranked search, µs | 3,181 | 3,265 |

The other two changes were not timed by themselves. With all three and [fewer decodings](decoding-once.md), three nodes spend
1,268 µs on a title's edit beside a transcript and 368 µs without, in batches of 100. Release 0.4.0 spends 1,561 and 361.
**So the ratio fell from 4.3 to 3.4, and the target of 2 is missed.** Larger batches would make it worse, since rounds are most of the 368.

`bench --mix long --items 40000 --rate 4444`, for 40 s, on nodes that did not rehearse and were still compiling:

| | Machine's cores busy | Freshness p99 | Failed searches of 4,001 | CPU a change |
|---|---|---|---|---|
| Before | 22 | 5.9 s | 335 | 1,290 µs |
| After | 16 | 0.28 s | 0 | 1,266 µs |
| After | 28 | 8.9 s | 160 | 1,198 µs |

The machine's load decides more here than the build does. Nodes of two cores have no slack at this rate.

## One list for all fields stays

| Design | An edit | A search | Verdict |
|---|---|---|---|
| Long texts in an index of their own | Costs what it changed | Joins each word's postings to the other docs: at least 31 µs a word for 20,000 texts, and 319 to 425 µs for 200,000 | Only that floor was timed |
| A new doc borrows the long field of the old one until a drain | Pays in full later, unless the item is edited again | Joins only the borrowers | Not built |
| A segment's docs are patched in place | Cheap until the patches are merged, which rewrites every transcript | Loses the caches of prefixes, typos and fields | Not built |

A shard of a full fleet gets 5,000 searches a second and about 100 edits of text. With 200,000 transcripts the join would cost
it 1.6 cores or more, to save at most 0.09. A cluster that mostly writes would choose otherwise.
The trial is in the commit "Time the least join that indexing long texts apart would need".

The most promising way on is the first design with a cache. If a change of a long text also gives its item a new short doc, then a
stored segment's joined postings never change for the docs that count. They could be kept, for views no older than the one that joined them.

## Wrong guesses

- `bench-index --mix long` first showed nothing wrong, because it made short texts. It now makes long ones.
- Posting each term once was expected to save much of the applying, and saved an eighth. Each distinct term still misses the cache.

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

## One list for all fields stayed, at first

| Design | An edit | A search | Verdict |
|---|---|---|---|
| Long texts in an index of their own | Costs what it changed | Joins each word's postings to the other docs: at least 31 µs a word for 20,000 texts, and 319 to 425 µs for 200,000 | Only that floor was timed |
| A new doc borrows the long field of the old one until a drain | Pays in full later, unless the item is edited again | Joins only the borrowers | Not built |
| A segment's docs are patched in place | Cheap until the patches are merged, which rewrites every transcript | Loses the caches of prefixes, typos and fields | Not built |

A shard of a full fleet gets 5,000 searches a second and about 100 edits of text. With 200,000 transcripts the join would cost
it 1.6 cores or more, to save at most 0.09. A cluster that mostly writes would choose otherwise.
The trial is in the commit "Time the least join that indexing long texts apart would need".

The most promising way on was the first design with a cache. If a change of a long text also gives its item a new short doc, then a
stored segment's joined postings never change for the docs that count. They could be kept, for views no older than the one that joined them.

## Long texts apart

That design is now built (`TextIndex`). An item with long fields has a *short part* and a *long part*, each in an index of its own, and every other item
stays whole in the old index. Searches see only the segments of whole items and of short parts. `JoinedTerms` gives the latter the long parts' terms, so no query code knows of parts.

| Choice | Why |
|---|---|
| Three indexes, not two | With the short parts among the whole items, one transcript in a segment of millions would have its common words copied to the heap, and lose their bits and tiers |
| A table of partners that belongs to the dictionary, not to a view | What is joined then holds for every view that has the dictionary, and can be cached. The table is made again only when its long parts move |
| Only docs and codes are joined. Positions are read from both parts for the docs that are scored | A joined list takes 4 bytes a doc, and keeps no file or overlay alive |
| Codes are added, after scaling between yardsticks, and the three indexes share the latest yardstick | A short part's segment would otherwise guess 20 words for a transcript, and its bounds would be 150 times too loose |
| Long is 2 KB of coded text, and a third of the longest field | At first it was 1 KB. Then a description was long too, and its edit indexed the transcript again |
| No borrowing from the old doc | Each borrowed posting would need its positions read, to tell the old title's words from the transcript's. That was estimated at 50 to 100 ns, against 2. It was not built |

Coded sizes differ between replicas, so a doc's fields may lie in another order on each. Two ties and the order of an explanation followed that order, and now follow the fields' keys.

Three nodes without a rehearsal held 3,000 items with a transcript of 3,000 words and 3,000 without. One client edited each title several times.
This is the nodes' CPU without the compiler, in µs an edit, in one run of each build on a busy machine. The first turns, in which the nodes were still cold, are left out.

| Batches of | Before: without; with | Ratio | After: without; with | Ratio |
|---|---|---|---|---|
| 100 | 384; 1,062 | 2.8 | 392; 312 | 0.8 |
| 1,000 | 129; 594 and 129; 527 | 4.6 and 4.1 | 67; 59 and 62; 68 | 0.9 and 1.1 |

**So the ratio is 1 within the noise, and the goal of 1.2 is met.** The new build's very first turn, right after the load, gave 2.1, and the old one's 1.4.

On a quiet machine the same client ran against release 0.4.0 and this build side by side, three times. Searches asked for ids, with three edits after each twenty searches,
and were the nodes' first, so their CPU is mostly that of cold code.

| µs of the nodes' CPU | 0.4.0 | Now |
|---|---|---|
| An edit in batches of 100, without a transcript | 352; 316; 304 | 281; 349; 290 |
| The same, with one | 1,249; 1,243; 1,265 | 237; 263; 222 |
| In batches of 1,000, without | 184; 174; 168 | 63; 64; 70 |
| The same, with one | 849; 842; 983 | 76; 69; 74 |
| A search for two words | 6,228; 5,996; 7,230 | 7,447; 6,863; 8,460 |
| A prefix of three letters | 3,481; 2,357; 3,841 | 4,376; 3,764; 4,614 |
| A prefix of one letter | 22,349; 11,444; 14,302 | 21,881; 11,842; 12,873 |
| Two words with typos | 5,653; 4,489; 6,616 | 7,618; 6,014; 7,635 |

The items without a transcript were edited right after those with one, so in 0.4.0 they probably bore some of the merges that those had caused.

**Searches of long texts pay for it.** `bench-index --mix long --items 24000 --rate 500 --queries 400` ran both builds side by side. Ranking took 0.21 times as many samples as
fetching the hits before, and 0.59 times afterwards, and a whole ranked search went from 1,222 to 1,612 µs. A third of the ranking is the join, mostly for rare words and for overlays, whose dictionaries
last for one view. Fetching was over half of such a search, and nearly all of that was waiting for the vocabulary's memory. Asking for 128 words together took expanding from 39 to 29 ns a word, by itself.
That search was not timed again.

Counting words for statistics first walked every long dictionary once for each segment of short parts, which was 7% of that run. It now walks each once, and counts a word twice
if both parts of an item have it. Small segments are still counted exactly.

| Left | |
|---|---|
| A prefix or a typo | An overlay of short parts walks the long parts' dictionaries, and its cache lasts only until the next edit |
| A frequent word | Its joined list has no bits and no tiers |
| `bench --mix long` on a cluster | It is no faster. Its catalog changes replace the description, and a transcript's change costs what it did. Cold nodes took 1,243 and 1,263 µs a change at 4,444 a second, and release 0.4.0 took 1,270, with 5.6 of 6 cores busy, the compiler included |

## Wrong guesses

- Long items seemed to load slowly because `LargeBacklog` admits 1 MB a shard. With 4 MB they loaded at 873 a second, where 0.4.0 loaded 1,022 and 1 MB loaded 694 in a round that ran
  a third slower throughout. Cold nodes are short of CPU, so the window was left alone.
- `bench-index --mix long` first showed nothing wrong, because it made short texts. It now makes long ones.
- Posting each term once was expected to save much of the applying, and saved an eighth. Each distinct term still misses the cache.

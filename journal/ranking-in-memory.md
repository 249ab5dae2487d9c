# Making what ranking reads fit a small machine

## The problem

Three machines of 8 GiB with 7.1 million items [answered 2,481 searches a second](dense-runs.md), half of what they must. Ranking's files took 3.6 to 4.7 GB and the process 4.0 GB,
so each machine took over 1,200 major faults a second. The budget for the files is 400 bytes an item.

Everything here was measured on a large machine at a load of 50 to 140, with no limit on memory. **Trust the bytes. The same search took twice as long in one run as in the next.**

## The files

| Bytes an item, at 2.37 million in a shard | Before | After |
|---|---|---|
| Text | 366 | 290 |
| Keywords | 43 | 26 |
| Vectors | 169 | 169 |
| All | 578 | 485 |

The index before had six segments and the one after four, which is worth about 3 bytes. Three such shards took 3.4 GB. **The budget is missed by a fifth.** A viewer's search reads no keywords' files,
and an earlier trial found that three quarters of the rest is enough. That was not measured again.

**Packed lists.** A list took four bytes a posting. It now has a bucket for every 8 to 16 postings, and stores only the low bits of a doc, and as many bits of its code as the highest needs. Keywords have no code.
Tiers are packed alike, and the tables that lead to positions have ints in place of longs. A seek is two reads of memory, where it was a gallop from a guess. No change in CPU showed through the noise.

| Other ways | Why not |
|---|---|
| Elias-Fano | 2 bits a posting less, or 12 bytes an item, for a third read in each seek. Not built |
| Positions in a file of their own | They are 94 bytes an item, but exact scores read them at random, so no page of them is cold |
| Vectors' codes in 6 bits | 32 bytes less. By arithmetic their error is 2.8 times as large, so more records would be read, and those are on the disk |
| Bit sets only from one doc in 16, and layouts by a table of shapes | 15 and 10 bytes less, by arithmetic. Not built |
| Dropping a merge's sources from the cache before the checkpoint | It gains ten seconds, after the merge has pushed out whatever it would. Not built |

**Huge pages.** Files are now written 2 MiB at a time, at multiples of that, so Linux can cache and map them in huge pages. In a process with 2.37 million items, 1.9 GB were mapped so, with what was being merged.
We expect a hot huge page to outlast the records' and staging's small ones. **That, and the gain in CPU, were not measured.** It needs a kernel whose file system has large folios.

## The process

One node with 1.5 million items and a heap of 3 GB, with native memory tracking, right after its load:

| | MB |
|---|---|
| The heap, all of it resident; what was live | 3,072; 595 |
| The rest of the JVM | 356 |
| Columns | About 200 |
| A dozen arenas of `malloc`, of which RocksDB may use 307 | About 520 |

So the 4.0 GB of a full machine are 2.0 of heap, 1.1 of columns and 0.9 of the rest, and a restarted node was smaller only because its heap had not grown yet.

G1 shrinks only at the end of a marking cycle or a full collection, and starts a cycle only when the heap is full of garbage. A node whose files outgrow the page cache now asks for a concurrent cycle every 30 s, and lets 42% of the heap be free. ([Later](dense-runs.md#do-those-mends-make-it-hold) that became ten minutes and 55%.)
With those ratios and one full collection, the node above went from 3,072 to 1,052 MB. It stayed there under 1,600 searches a second, with a pause of about 12 ms each second. By the same ratio a full machine gains 0.6 GB.
A smaller limit would gain nearly as much, but every share of the heap and the room for items follow it, and a load needs it.

The launchers also allow `malloc` one arena for each core, in place of eight. Its gain was not measured.

The columns take 151 bytes an item. The four locations have 32 of them, and would fit in 16 if segments' ids were used again. Not built.

## CPU

A viewer's search of three shards of 2.37 million items has a flat profile, in which no method has more than a tenth. Mean µs for viewers' words, with no bar, in alternated runs:

| Change | Before | After |
|---|---|---|
| Whole fields' marks are read only in the sections that can match; a page of a column has its highest stamp; fewer objects for each segment | 362; 428 | 271; 212 |
| Then: full windows of a filter share one page, and a set that rules out little is asked last | 345; 313 | 297; 173 |

The rows were measured 15 minutes apart, so compare only within one. By the profile each row is worth about a tenth, so most of these differences is noise. The changes within a row were not timed apart.

- The marks were a twentieth of the CPU and an eighth of the allocation. Thousands of creators have two common words as their name, and all were listed before the filter was asked.
- Testing the category's bits was another twentieth, though in the category's own section nearly every doc passes.
- Exact scoring is 3% of a search now, so it is not where a plain search became 20% dearer. That cause was not found.
- Set-up is still about a quarter of a search: dictionaries, filters, and objects for each segment.

At the end, at a load of 53, the three shards ranked the whole mix in 236 µs, viewers' words in 189 and a filtered vector in 350. That is one run, for one of 128 nodes' few hits, with no bar.

## Deep pages

A page after a cursor made a key for every earlier hit, and then dropped it. Those now lose by their lead, a batch at a time. Browsing also raises its bar after each 512 hopeful items, and reads neighbouring items of a column together.
A page of 1,000 after 40,000 hits, among 700,000 items of real text, in ms:

| | Before | After |
|---|---|---|
| No words, no sort | 18 | 12 to 17 |
| Sorted by a number | 30 | 14 to 21 |
| One common word | 55 | 52 to 58 |

Without words, a page's cost no longer grows with its depth. **With words it still does,** since a code bounds a score only from above, and so every earlier hit is scored again.

## Every kind, and a cliff

Mean ms on one thread, with parsing and records, in three shards and under a second of each kind. The small two have real text, and the large one the benchmark's. Its heap was 2 GB.

| | 70,000 | 700,000 | 7.1 million |
|---|---|---|---|
| Viewers' words | 0.12 | 0.19 | 0.79 |
| A filtered vector | 0.94 | 0.66 | 0.83 |
| Any of three words | 0.29 | 0.54 | 2.8 |
| Words with a vector | 3.3 | 4.7 | 23 |
| Everything, sorted | 0.05 | 0.09 | 2.9 |
| A count and two facets; the same with `match: any` | 0.46; 1.7 | 2.0; 6.0 | 14; 30 |
| A facet on tags, over everything | 6.9 | 31 | 205 |
| One letter as a prefix, mostly uncached; within the title | 0.56; 0.92 | 11; 50 | 232; 1,839 |
| Sorted by a keyword | 0.36 | 1.4 | 358, **now 8.3** |
| A results page that collapses and has a facet on tags | 3.7 | 7.2 | 1,682, **now 29** |

The tables of two keyword fields did not fit their share of the heap together, so the facet walked every posting. Two thirds of a table's charge was for pairs that it needed only while it was made. It now reads the postings twice instead.
A table also read a record for one doc in 32 before it was made whole, which is now one in 256. That was the sort's cost, and it passed once the tables were whole.

## On real machines

With the packed lists, huge pages and the smaller heap, a full machine's process held 2.9 GB, and took 0 to 1,000 major faults a second.

## Not mended

- A first short prefix merges all its postings in every segment, whatever the filter.
- A vector among vectors without topics, and words with a vector, must read every sketch of the wanted section, each in a cache line of its own. Runs that are sorted by section first would read them in order, and make a search without that filter visit twenty times as many places.
- A facet on tags over all 700,000 items takes 30 to 44 ms. A word with typos takes 4 to 8 ms, a third of it in seeking dictionaries from their start and in making the automaton.

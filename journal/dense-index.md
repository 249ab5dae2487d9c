# A search replica of seven million items

## The problem

On real machines of two cores and 8 GiB, a first load stood still at 5.95 million items, "short of heap", with 2.1 of 3.2 GB live.
Searches then took 4,000 to 9,000 major faults a second, and a split began by itself. Reading the code showed that most upkeep followed the shard's size:

- The vector log could grow to a third of all vectors before its merge began, and to all of them before the writer waited. It is on the heap.
- A vector merge rewrote every vector, and an idle shard merged all its text into one segment.
- A checkpoint wrote every column, so it came seldom. A merge's sources stayed on the disk and in the page cache for up to five minutes.
- A start read every record, and so pushed out the segments that it had just checked.

An earlier run had stalls of 2 to 10 s. They did not come in the run that watched for them, so **their cause is not known**.

## What was changed

| Change | Why |
|---|---|
| Vectors lie in several runs that share their clusters, and the log is merged at 32 MiB | A search compares the target with the centres once, however many runs there are |
| A merge writes at most 1 GB and 3 million documents | Bounds the spare disk, the spare cache, and the writer's pause when it takes the merge in |
| A checkpoint writes the changed cells, the new pages, and the oldest pages for three times the cells' bytes | No checkpoint writes the whole, so one can follow each merge within 10 s |
| Large record logs, saved columns and copies give their pages back | They are read once or seldom |
| Files are synced every 8 MiB, and freed 32 MiB at a time | A guess at the stalls. **Its gain was not measured** |
| Columns, notes and the table of ids are in native memory, and the heap is 25% of the machine | No headroom for the collector, and a second index's columns fit beside the first's |
| Room follows the indexes' exact count alone | The collector's measure called a node short that was not |

## Figures

One index alone, fed 7.1 million of the benchmark's items and then 800 changes a second for 45 s, with a node's options for 7.9 GB. It was then killed,
its files were dropped from the page cache, and it was opened. One run each, on three cores of a machine at a load of 100, with no limit on the page cache.
So trust the bytes, and not the times.

| | Before | After |
|---|---|---|
| Live heap; all that is counted for items | 1,306; 1,044 MB, within it | 183; 1,107 MB, nearly all beside it |
| The process's own memory, at its peak | 3,088 MB | 2,505 MB |
| Disk, at its peak | 10,774 MB | 9,556 MB |
| Text, keywords and vectors at the end, with files that await removal | 5,956 MB | 3,848 MB |
| The largest file | 1,796 MB | 531 MB |
| Written in the load | 23,976 MB | 19,910 MB |
| The writer's CPU in the load | 260 s | 301 s |
| The longest generation in the load; after it | 1.3 s; 0.9 s | 1.7 s; 0.4 s |
| Opening after the kill; what it read | 76 s; 8,049 MB | 18 s; 4,660 MB |

The 76 s include indexing again what the old checkpoint lacked, which took 23 s of CPU. The changes were measured together, except for the next one.

**Native memory by itself costs CPU.** Two builds ran `bench-queries` side by side on 400,000 items: the mix took 195 µs on the heap and 212 off it, viewers' searches 138 and 135,
a sort of everything 69 and 96, and the writer 1,527 and 1,742 µs a generation. Single kinds moved by 15% either way. Recall was 0.987 in both.

## Options that were weighed and not built

| Option | Why not |
|---|---|
| Columns stay on the heap (`9aa2f5e2` is that state) | By arithmetic it takes only 0.4 GB more, and we first meant to stop there. But a second index would need 69% of the heap |
| Keep the heap's limit, and trust G1 to use less | In the real run it reached its limit within a minute of the load's start |
| Free a replaced page once no snapshot knows it | A page is copied some nine times its size as it fills, and a held view would keep all that. Readers check a count of frees instead |
| `malloc` for pages | No huge pages, and a late reader could touch memory that has been unmapped |
| Vectors in parts by cluster | One part for a search, but each merge of the log still rewrites them all |
| Vectors in parts by ordinal, each with its own clusters | A search would compare the target with every part's centres |

The first incremental checkpoint put all of one checkpoint's pages into one file. That file stayed until its last page had been saved again, and a test of the disk's use failed. A file now holds a sixteenth at most.

A test of the merge rule, written after the runs above, found that a load of 9 million rewrote each document 3.2 times, where we had guessed 2.2. Segments that were nearly full
kept being merged with two small ones. All that are not full are now merged once they make three quarters of the largest, and the same test counts under 2.

## What was not simplified

We meant to delete the grants (`Allowances`, `Growth`, `CopyRoom`). They stayed. While a shard's search replicas are away, staging still acknowledges writes, and all must fit when
they return. One backlog in bytes bounds that only if edits that add nothing are free, and that is the pricing that `Growth` does.
What went is the collector's measure, and the slow last grant for takedowns, which now always pass. So takedowns of unknown ids can grow a full node without a bound.

## Smaller values

`precision` rounds a vector as it is read, and the packer recognizes the result, so nothing else knows of it. It cannot be changed later, since a resend would then conflict.
`returned: false` saves the reply's bytes and no disk: the index is rebuilt from the stored values.

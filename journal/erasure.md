# Erasure

## The problem

A delete left its values on disk with no bound. `ErasureTest` finds them after a delete in the Raft log, in staging's tables, in the search index, and in the control group's store, whose tables of statistics list words.
By the code they are also in the words and the compression dictionaries of packing, and in the first 63 values of a keyword field, none of which was ever forgotten.

## Options

None but the chosen ones was built.

| For | Option | Verdict |
|---|---|---|
| All | Encrypt each item, and drop its key | An inverted index and a shared vocabulary cannot be encrypted by item |
| The index | Purge each structure in place | There are about ten, and any new one would break the promise silently |
| | Drop the replica, and fill it from staging | A shard with one copy would be down for the whole build |
| | A second index | It now shares the first one's files, and is built for all shards at once |
| | Copy the present records into a new index beside it, and switch | Chosen. It knows nothing of the structures |
| Staging | Blank the words that no value uses | It races with writes, and does nothing for dictionaries |
| | Repack every value with a new codebook, then rewrite every table | Chosen |
| Who drives it | One node, step by step | A replica that is copied from an unclean peer meanwhile is missed |
| | Each replica marks in its own files how far it is clean, and each node works towards one stored order | Chosen |

A tombstone kept a hiding group's whole value, with any moderator's note, and a deleted creator its whole banned row. Cutting those at the delete would turn a source's resend into a conflict, so erasure cuts them later.
Values that came after the delete may be for the id's next item, and their source still has them. Dropping those unasked would be a silent loss, so only an operator's `erase` does.

## What went wrong

- The tables of words were first recounted before the indexes were copied, with a check of each word's items. That made every count of statistics pay. They are now recounted afterwards.
- That step made nodes wait for each other, and the test hung. One node had begun an older order, and waited for the others' indexes, while they waited for its turn under a newer one. Indexes are now always copied for the newest order.

## Figures

Three nodes on three cores of a busy machine, with three shards of three copies, before the last change above. One client searched throughout. The writer beside it stopped early in three of the four runs, by a fault of the script, so no freshness is given.

| | 30,000 items | 300,000 |
|---|---|---|
| `erase` of one item | 9.3 s | 14.3 s |
| `erase --all` | 10.6 s | 27.4 s |
| The slowest search meanwhile | 0.16 s | 0.08 s |

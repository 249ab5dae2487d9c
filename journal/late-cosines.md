# A fleet's vector searches take their exact cosines in the fetch

## The problem

A hit's score is its exact cosine, which needs its record. Each shard read the records of its three or four nearest candidates, though only one shard in thirteen has a hit on the page.
On 75 real machines with 3 million items a shard, 12% of the query threads' samples were in those reads. The machines read 2 to 7 MB a second from their disks, so the threads were asleep there.
Four batches in five have a vector search, and a batch waits for its slowest shard. So nearly every search waited for the slowest of all the disks.

The counter of major faults showed none, and had misled us. A read that `madvise` has started counts as a minor fault.

## The options

| Way | |
|---|---|
| Show the scores of the codes | Scores would be off by about 0.001, and near duplicates would lose their order. It breaks a promise |
| A tighter floor, from the neighbours of all sections | About 0.6 records a shard in place of 3, for twenty times the sketches. Some shard would still sleep in every batch. Not built |
| Ask the few shards with hits again, for exact cosines | A third round for a tenth of the searches, which would set the p99. Not built |
| Put a batch's vector searches first | The other members would hide part of the wait, and none of its cost. Not needed now |
| **Shards rank by codes, and the fetch gives the cosines** | Kept |

The gateway asks for twice the page and four more, by codes. The merge keeps the page and every hit whose code is within the rounding of the last one's, and fetches those. Each record comes with its cosine, and the gateway sorts and trims.
By arithmetic that is 13 records for a page of ten at the full size, where it was about 380. If the whole merged ranking lies within the rounding, as among near duplicates, the shards are asked again in the old way.

It applies to a first page of up to 50 hits by a vector alone, without boosts, on six shards and nodes or more, once an upgrade is finished. A search for ids alone has no fetch, and stays as it was.

## Results

`SpreadNeighboursTest` requires the same ids and scores both ways, also among 3 to 200 near duplicates. With every record cached, reading them had been 9% of a vector search's CPU on a shard.
Recall@20 was 0.998 through six nodes with 40,000 items, and 0.987 for one shard of 7.1 million by its codes alone. Each is one run.
The gain in waiting shows only on machines whose records are on the disk.

## What is left

Boosted vector searches, later pages and words with a vector still read records on every shard. A boost could travel with its hit, so that the gateway multiplies.

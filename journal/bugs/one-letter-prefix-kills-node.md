# one-letter-prefix-kills-node

Status: fixed
Rank: 1

A prefix with millions of completions, such as the first letter typed, ran a node out of heap.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

5.4 million part numbers began with `s`, and a node of 512 MB died of one search.

## The cause

`LooseWord` kept an object for every completion, for the whole search.

## The fix

Completions are listed only while `SearchMemory` has room. The others are merged into the table of codes as they are met, and walked again
to score an item. Hits and scores are the same.

## The test

`LooseWordTest` and `SearchMemoryTest.completionsThatHaveNoRoomScoreTheSame`.

## The cost

Such a search is slow, and may reach its timeout. In the tester's case it does, with status 503, while the node goes on.

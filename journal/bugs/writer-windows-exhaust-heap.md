# writer-windows-exhaust-heap

Status: fixed
Rank: 1

Some hundred busy writers of `add`s ran every replica of a shard out of heap, again at each restart.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With 300 writers and heaps of 256 MB, two of three nodes stopped when each writer passed its 32,768th add. They stopped again in
every replay.

## The cause

`WriterWindows` kept the whole decoded window of each writer that was used since the last write-back, up to 786 KB, and then
encoded them all at once. Nothing counted these bytes, so neither a write-back nor throttling followed.

## The fix

`SeqWindow` stores a long window in pieces of 256 seqs, under a head that lists them. A new seq changes one piece and the head.
Only a bounded number of windows are decoded, each with one piece. `SideKeys` counts all changed keys, also those of debts and
links, so they start a write-back, throttle writers and pause a replay as rows do.

A long window of 0.3.0 is cut up when it is first used. Its pieces go straight to the store, as they say just what the store held.
Which seqs a window has is as before, so no edition is needed. Folders that 0.3.0 had wedged with the case were healthy 12 s after
the start, and the sum of 10,434,000 adds was exact after resends.

## The test

`WriterWindowsTest.windowsCountTowardsTheNextWriteBack` and `newSeqOfALongWindowHoldsLittleHeap`.
`seqsInAnyOrderAreKnownAsInOneSortedList` compares the pieces with a plain list.

## The cost

A new form of stored windows. The first use of a long window of 0.3.0 writes to the store on the loop, once. Loads with many links
or debts write back more often.

## What was set aside

Counting the whole windows would not do: one entry can name thousands of writers, and no write-back falls inside an entry.

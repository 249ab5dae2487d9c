# large-records-exhaust-heap

Status: fixed
Rank: 2

A burst of explanations or gets of a large item could kill a node with many cores and a small heap, or time out as a whole.

## Who found it

The project's CI, on a commit that had passed on another machine of 32 cores.

## How it showed

In `SmallHeapTest`, all 500 sockets of one burst were closed without a reply, and the next test could not connect. The node's log was not kept.

Repeating the test with a heap of 208 MiB in place of 256 killed a node in the burst of `/v1/explain`. In its heap dump, 84 threads were in
`RecordFetcher.fetchInto`, and 82 copies of one 2 MB record took 156 MiB. At 256 MiB no node died here, but the heap held up to 240 MiB after a full collection.

## The cause

- A search replica reads a record whole to learn its size, and only then can the gateway reserve room. That was left uncounted, because only as many run as there are threads.
  But threads grow with the cores, and this release allows four for each core while queries seem to wait for the disk. A pause of the collector looks like such a wait.
- An explanation kept the served record uncounted while it waited for its turn at staging.
- A large record takes two rounds. The second waited behind all 499 other first rounds, so on a busy machine every request of a burst could reach its deadline.

The first guess was the new `G1NewSizePercent=20`, or waste in regions of 4 MiB. But with two cores the same build held only 93 MiB.

## The fix

- `LargeReads` lets three threads at a time hold a record of over 1/2048 of the heap, or one for each GiB of a larger heap.
- An explanation takes one turn for both of its reads, and reserves room for both.
- A read that has room reserved goes ahead of other reads, and a call is no longer put off just after it has read a record.

The machine had 32 cores and a load average of 130 to 250 throughout. The whole test, with the most heap in use after any full collection:

| Build | Heap | Runs that failed | Most in use |
|---|---|---|---|
| 8330285a, on which CI had passed | 256 MiB | 1 of 6, with no 200 in a burst | 144 MiB |
| Before the fix | 256 MiB | 0 of 12 | 233 MiB |
| Before the fix | 208 MiB | 2 of 5, and one of the two nodes died | 198 MiB |
| After | 256 MiB | 0 of 12 | 109 MiB |
| After | 208 MiB | 0 of 6 | 90 MiB |

Thirty bursts of 500 requests at one node of 256 MiB:

| Request | Build | Bursts with no 200 | Answered 200 | Most in use |
|---|---|---|---|---|
| Explain | Before | 10 | 140 | 240 MiB |
| Explain | The first two changes | 0 | 4,745 | 73 MiB |
| Get | Before | 6 | 300 | 230 MiB |
| Get | `LargeReads` alone | 20 | 78 | 74 MiB |
| Get | With the third change too | 3 | 614 | 91 MiB |

So the bound alone saved the heap and made the timeouts worse.

## The test

`SmallHeapTest.aBurstOfReadsOfLargeRowsIsAnsweredOrRefused`, which now prints the log of a node that has died, `LargeReadsTest`,
and `CallQueueTest.aReadThatHoldsMemoryPassesOtherReads`.

## The cost

Records of over 1 MiB are read three at a time on a heap of 2 GiB, and a thread that waits for its turn answers nothing else.
The first round still unpacks a record only to report its size, so a burst of gets on a starved machine can still be refused whole.
Values that a ranking reads are not under this bound.

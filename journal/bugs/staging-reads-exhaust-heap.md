# staging-reads-exhaust-heap

Status: fixed
Rank: 2

A burst of `GET /v1/staging`, or of the feed, for large items killed the shard's leader, and then the next.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

3,000 clients asked for an item of 2 MB, and two of three nodes died.

## The cause

Memory was reserved after a row had arrived, and any number of reads could be under way.

## The fix

`ReadTurns` lets a gateway have 4 such reads of a shard, and 16 in all, under way. It covers staging rows, explanations, and the feed's rows
and scans.

## The test

`SmallHeapTest.aBurstOfReadsOfLargeRowsIsAnsweredOrRefused` and `ReadTurnsTest`.

## The cost

One gateway reads at most 4 rows of a shard in each round trip. The bound is for each gateway, so what a leader holds still grows with the
number of gateways that ask it at once.

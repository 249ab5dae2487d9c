# conflict-values-exhaust-heap

Status: fixed
Rank: 2

One request of conflicting `expect` lines ran its gateway out of heap.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

200,000 lines for items of 6 KB killed a node of 512 MB.

## The cause

Stored values were bounded for each log entry, but a request kept those of all its slices and shards.

## The fix

`ChangeBatch` keeps 4 MiB of them for a request, and reserves those. Later conflicts come without their value and version.

## The test

`SmallHeapTest.theConflictsOfOneRequestSendBackAFewMebibytesOfValues`.

## The cost

A large request gets fewer values back.

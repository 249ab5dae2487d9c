# losing-write-noticed-at-lower-version

Status: fixed
Rank: 3

After a correction in bulk, a stream's write that lost to it gave a notice below the version that the feed had already named.

## Who found it

An independent tester, a model that wrote none of the code, in a random workload on real processes.

## How it showed

A notice at 3 followed one at `[4, 1, 1]`.

## The cause

Such a write is noted in the row, and its notice took the version of its answer, which is the source's and not the served one.

## The fix

A notice is never below the version that a scan would give its cell (`Rows.noticed`).

## The test

`NoticesTest.aWriteThatLosesToACorrectionIsNoticedAtTheServedVersion`

## The cost

None.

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

A notice is never below `Cell.highestShown`, live or in a scan. The first fix took the owed version where there was one and left deletes out, so an
announcement or a delete after a correction still went back: 4, `[4, 1]`, 3, 4.

## The test

`NoticesTest.aWriteThatLosesToACorrectionIsNoticedAtTheServedVersion` and `soAreAnAnnouncementAndADeleteThatFollowACorrection`.

## The cost

None.

# fast-clock-takes-the-time-when-a-node-dies

Status: fixed
Rank: 1

With one node away, one clock a little behind and one a day ahead, the cluster's time jumped a day for good, and embargoed items were served. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real processes.

## The cause

The fix of [slow-clock-serves-expired-items](slow-clock-serves-expired-items.md) set aside any clock that was behind the last agreed time, and then believed the remaining one without a bound.

## The fix

A clock is set aside only if it is over a second behind, and only while the others are within ten seconds of the last agreed time. Otherwise the slower one decides, and replies are marked.

## The test

`CutTest.fastClockDoesNotTakeTheTimeBesideASlowOne`.

## The cost

Two wrong clocks beside a lost node can still move the time up to ten seconds early.

# serve-stale-reveals-without-yes

Status: fixed
Rank: 2

`serve_stale` on the group of a `serve` time revealed items, and the plan counted none.

## Who found it, and how it showed

A model that wrote none of the code, without a script. It was shown here by the test, and not on real processes.

## The cause

`Reveals.hidesLess` knew only `hide_when`, and the count by the schedule ran only if the schedule changed.

## The fix

It asks `Configuration.valueCanHide`, and counts whenever there is a schedule.

## The test

`RevealsTest.droppingABoundOrServingItStaleNeedsAYesAndIsCounted`, which fails without the fix.

## The cost

`serve_stale` now needs a yes on a group that only holds a link or an input of one that hides, too.

# sweep-lifts-embargo

Status: fixed
Rank: 1

A sweep or a truncation emptied a time of `serve`, so embargoed and expired items were served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. A complete import lacked the rows of three hidden items. The one that was embargoed until 2999 and the one that had expired in 2001 were then served, unmarked.

## The cause

`Absences.kept` and `Sweep.keepsHidden` knew only `hide_when`.

## The fix

A withdrawal keeps the bounds, and the links to a parent that has one. So does a parent's delete. `RecordBuilder` serves just the times of such a value, since queries apply the clock. A sweep counts a time that hides now among the takedowns that stand. See [what hides an item](../what-hides-an-item.md).

## The test

`StaysHiddenTest` and `KeptToHideTest`. Under the earlier rules, 7 of the 12 ways to hide fail.

## The cost

A withdrawn group goes on showing its times, also harmless ones, since the write rules have no clock. The rule begins at `upgrade finish`. A time that 0.5.0 emptied must be written again.

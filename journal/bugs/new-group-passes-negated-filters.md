# new-group-passes-negated-filters

Status: open
Rank: 2

A derived or linked group that hides nothing is absent, and not pending, until its first pass reaches an item. A negated filter lets that item through, and the reply has no mark.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. With 400,000 items it lasted 10 s for a derived group, and 33 s for a linked one.

## The cause

Such a group is added in place, so no indexed record is built again. A rule in `RecordBuilder` would therefore reach none of them. The index marks the items that wait for a group, but not those that have a cell of it, so a query cannot tell either.

## The next step

Give the index a mark for "has a cell" in each derived or linked group, and let `PendingFilter` and gets count an item that has the input and lacks the mark. That is a new version of the index's files, and was not tried for lack of time.
A second index for each such addition would be simpler, but the manual promises that it applies at once.
A third way needs no new format: open a `Doubt` with the group, let searches that negate one of its fields wait for it, and end it once the pass is in the cut. None was tried.

## The test

`testbed/open-bugs/answers/new-group-passes-negated-filters`

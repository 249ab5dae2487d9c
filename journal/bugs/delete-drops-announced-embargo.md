# delete-drops-announced-embargo

Status: fixed
Rank: 2

A delete and a creation drop a time of `serve` that was announced and not yet read, so the new item is served. An announced takedown stays.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

`Tombstones.floor` turns the debt into a floor, and `Remnants` keeps values but no debts. A dead letter's hold and an announced link go the same way.

## The fix

`LeftDebts` keeps a debt that hid its item on the group's remnant, where lookups and dead letters find it as they find any other. The write rules are shown only the floor, so the payment loses, and leaves just its times and links.
A dead letter that comes after the delete counts too, and so does an announcement that a lookup can pay.

To carry the debt over as the new item's own would have been shorter. Its payment would then have given the new item all the old one's rights.

## The test

Four tests of `KeptToHideTest`, from `announcedTimeOutlastsItsItem` on. That one was expected to fail before. `StaysHiddenTest` now crosses an unread time with deletes and new lives.
`RemnantsTest` now also sends holds, releases and replays. It passed 80,000 seeds once, after it had found [replay-for-next-life-is-dropped](replay-for-next-life-is-dropped.md).

## The cost

One more mark, in the edition of 0.6.0. If a writer announces a version and never sends it, the id's next item is hidden until its own first value of that group, as it is for `hide_when`.
A debt or a hold of the new item takes the place of the inherited one, as a higher announcement does on any item.

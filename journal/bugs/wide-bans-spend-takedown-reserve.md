# wide-bans-spend-takedown-reserve

Status: fixed
Rank: 1

On a node that was short of heap, bans of parents with many values used up the reserve for takedowns, so their items stayed served and other takedowns were `throttled`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

After 15 acknowledged bans of creators with 200 values each, about 6,000 of their 18,000 items were served a minute later. 0.3.0 runs out of heap under that load.

## The cause

Since [copies wait for room](fan-out-ignores-room.md), a ban's copy could draw on all of the reserve, and waited like any other once that was spent.
The copies for items whose links were set could spend it too.

## The fix

Hiding needs no room. Where a ban's copy does not fit, `ParentSpreader` first walks all its items with a spread that only hides: the group becomes owed
and has no value (`LinkRules.hidden`). The change stays unspread, so the copies, or those of a pardon, follow once they fit, also under a new leader.

Copies draw only on the first half of the reserve, which each node grants by the second. A relinked item's copy that is as small as a takedown still counts as one.

## The test

`CopyRoomTest.banWithNoRoomHidesItsItemsUntilTheirCopiesFit`, `anyNumberOfBansWithNoRoomHideTheirItems` and `HeapRoomTest.copiesOfParentsLeaveHalfOfTheReserve`.

## The cost

A new field in a spread and one in an allowance. Such a ban's token waits for the copies, and after a pardon its items stay hidden until there is room.

## What was set aside

Marking the items as unread, like a new link: every token of their shard would wait for them. Copying only the fields that hide: a later change of `hide_when` would serve half a parent.

## What remains

With 90 bans of 108,000 items and a crash, one takedown was `throttled` in one run of four, on busy cores. It did not repeat. The undo logs of a slow checkpoint count as
heap for items, and at 256 MB they may be larger than the reserve.

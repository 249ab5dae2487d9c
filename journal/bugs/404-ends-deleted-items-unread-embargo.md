# 404-ends-deleted-items-unread-embargo

Status: open
Rank: 2

A lookup's 404 and a delete together end an unread embargo.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank 2. Kind 1. The fixes 2a719128 and f1c08a0e each hold alone, and fail together, in both orders. Not run on 0.5.0, which has neither.

**Promise.** `deletes.md`: an owed time that hid the old item hides the new one, until the value arrives, its letter is discarded, or the new item has its own. `lookups.md`: after a 404 above an unread version, the group stays pending.

**Trigger.** The group of `serve.from` has a lookup. Version 2 (an embargo) is announced while the lookup is away. Then, in either order: 3 is announced and the lookup answers 404 at 3; the item is deleted and created again.

**Expected.** Hidden, as after either step alone, and as when 2 was fetched (`CONTROL=1`, passes). **Got.** Served, by the time of version 1. 2 of 2 runs.

**Cause, by reading.** 404 first: the cell owes `[3,0,0,0,1]`, and the delete makes that a floor. `Holds.stampOf` reads the part of `justAbove` as a connector's hold, which `LeftDebts.hides` excludes. Delete first: `LeftDebts.unpaid` takes any `Withdraw` at or above the debt as payment.

**A fix to try.** Let `hides` accept `isJustAbove`. In `unpaid`, keep the debt if `owesBelow(absentAt)`, and note `passedOver` when `late` raises it.

# outdated-verdict-skips-the-yes

Status: fixed
Rank: 2

A change that dropped a takedown needed no yes while another group's outdated value hid the item too, and the item was served once the newer value came.

## Who found it, and how it showed

A tester, a model, on real processes, as a gap in the fix of [pending-verdict-skips-the-yes](pending-verdict-skips-the-yes.md). Release 0.3.0 has it too.
An item was taken down in `moderation`. Its `rating` hid it too, and a newer one was announced. `config apply` removed `moderation` and exited 0. The newer rating did not hide, and the item was served.

## The cause

`Reveals` let any stored value that matches a `hide_when` stand in for the dropped rule, even one that was about to be replaced.

## The fix

A value is outdated if its group is owed, or the group that it is derived from or linked by. It no longer stands in for a current takedown, or for a missing `required` group.

Skipping all outdated values was considered and not done, since renaming a group would then need a yes. So one still stands in for a takedown that is outdated too,
as when both names are announced. It also stands in for a group with the same `derive` block, if it hides all that this one hides: after an edit, either name may be judged first.

## The test

`RevealsTest.outdatedVerdictDoesNotStandInForADroppedRule`. The two tests beside it keep renaming free of a yes.

## The cost

More changes ask for a yes. One is the rename of a written or looked-up group, while a taken-down item is owed the new name and not the old one. If that arises during a build without a yes, the change is given up.

## What remains

If the dropped takedown and the kept one are both outdated, the item does not count. From the row alone, that looks like a rename.

# rollback-serves-items-hidden-by-derived-group

Status: fixed
Rank: 2

When a derived group with `hide_when` is added, or brought back by `config rollback`, the command says that it is in force while the items that it hides are still served.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

3,821 of 4,000 unsafe items were served after the rollback, also past a new fence, with a healthy `status`. It lasted 2 s for 40,000 items, and 6 s for 150,000.

## The cause

A derived group is added in place. An item that `Rederivation` has not reached has no cell of it, so `RecordBuilder` serves it.

## The fix

An item that has the input group and no cell of such a group is hidden, as it is once the cell is owed. Adding the group builds a second index, so that
holds for every record from the switch on. No logged command changed.

Everything is hidden at that switch, so a change that also removes another `hide_when` would have seemed to reveal nothing. `Reveals` therefore leaves
out the derived groups that a change adds, in its count and in the check during the build.

## The test

`NewVerdictsTest`, `IndexLinksTest.aNewDerivedGroupDoesNotStandInForTheYes` and `RebuildTest.whatADerivedGroupHidesIsHiddenOnceItIsAddedOrBroughtBack`.

## What it cost

Such a change builds an index. Items are hidden from the switch until their verdicts, where before each was hidden only from its turn in the scan.

## What remains

A group with `serve_stale` opts out of hiding what it has not judged. So after its rollback, the items that it hid are served until they are derived again.
Those items were visible before the rollback, by the yes that the removal needed, so it reveals nothing. Waiting for their verdicts would need the deriver to run for an index that is still being built.
A run on real processes showed just that, as the docs say: the group's removal had needed a yes, the rollback left the item served with the group pending, and its verdict hid it again.

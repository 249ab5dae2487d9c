# pending-verdict-skips-the-yes

Status: fixed
Rank: 2

A change that dropped a takedown needed no yes while the item also waited for another group, and the item was served once that group came.

## Who found it

A tester, a model, on real processes.

## How it showed

A derived group with `hide_when` was added while its service was down. The next change removed the group that held a takedown. `config apply` exited 0
with no warning, and the item was served when its verdict came, in both of two runs. An announced group, or a required one that the change added, did the same.

## The cause

`Reveals` counted an item only if the target would serve it at once. Any passing reason to hide stood in for the rule that was dropped.

## The fix

An item also counts if a stored value matches a `hide_when` now and none does in the target. So does one that lacks a required group now, and in the target
neither lacks one nor matches a `hide_when`. The check during the build uses the same test.

Counting every reason that a change drops was considered and not done. To rename a required or derived group, one fills a new one first, and an item that awaits both would then need a yes.

## The test

`RevealsTest`

## The cost

More changes ask for a yes. While a derived group is renamed under edits, a build without a yes is given up if it sees the old group's takedown before the new group's.

## What remains

A takedown does not count if its item was never written or is withdrawn. Nor does a dropped group that is only announced, while another that can hide is awaited too.

# restore-waits-for-owed-parent-that-hides-nothing

Status: fixed
Rank: 3

`restore` never opened the cluster if over half of the items were owed a newer value of a `required` parent, though that debt hides nothing.

## Who found it, and how it showed

A tester, a model, on real processes, in the fix of [restore-opens-before-required-group](restore-opens-before-required-group.md). No release has it.
A parent of 60 of 100 items was announced before the backup. The old cluster served all 100, and the restored one answered 503 until `--open-early`.
With 40 owed, it opened after 15 s and said that 40 items stay hidden, while it served them all.

## The cause

The command took every debt of a `required` group for a hidden item. A linked group with no `hide_when` hides an item only until it has a copy of its parent.

## The fix

Such a group's debts no longer keep the cluster closed once they have stood for 15 s, however many they are. The command then still waits for a token,
which covers the first read of every item's parent. The message now says that the items are owed the group and may be hidden.

Counting only the debts with no value was considered and not done. A shard's status does not tell them apart, so it would take a scan or a new field.

## The test

`RestoreTest.restoreEndsThoughMostItemsAreOwedANewerValueOfARequiredParent`

## The cost

Such a restore takes 15 s longer than it must. Items whose copies find no room for 15 s no longer keep the cluster closed either: they stay hidden, and the command gives their number.

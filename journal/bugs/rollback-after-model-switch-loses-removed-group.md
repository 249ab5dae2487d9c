# rollback-after-model-switch-loses-removed-group

Status: fixed
Rank: 1

A file that removed a group and also raised a `model` could not be rolled back.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. The rollback undid only the model, and the first file then added the group empty, so a taken-down item was served.

## The cause

The switch of models, which may be automatic, counted as a change of its own, and replaced the configuration that a rollback returns to. `config apply` could also report that its change was not made, if the switch had raised the index again.

## The fix

A switch or a cancel of models keeps the earlier way back if that has a group, a field or a rule which the present configuration lacks. The command takes a higher index for success.

## The test

`RollbackTest.theEndOfAChangeOfModelLeavesTheWayBackToARemovedGroup`.

## The cost

After such a cancel, the given-up model's values are not cleared from staging. They are never served.

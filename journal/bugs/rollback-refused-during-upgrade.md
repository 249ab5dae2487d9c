# rollback-refused-during-upgrade

Status: fixed
Rank: 3

During an unfinished upgrade, the newer release's nodes refused the rollback of a switch of models, which the manual allows.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with a build of 0.5.0 whose level was raised. `config rollback` answered "an upgrade is unfinished".

## The cause

A node that was ahead of its cluster refused every text that was not stored already, since it might hold a setting that the older release cannot read. Such a rollback makes a text up.

## The fix

The blanket refusal is gone. It also stood in the way of every remedy that `upgrade finish` names, once no older node was left. A release that adds a setting refuses just that setting until the level rises, as docs/formats.md says.

## The test

`UpgradeTest.theNewerReleaseTakesAConfigurationBeforeTheFinish`. The test that it replaces asserted the refusal of the same calls.

## The cost

None at run time. The author of a new setting must now write its check.

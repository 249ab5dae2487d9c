# renamed-source-after-finish-changes-unit

Status: fixed
Rank: 2

If a source that 0.5.0 had read was renamed soon after `upgrade finish`, its times began to count microseconds, and every event became a dead letter.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium.

## The cause

The unit was chosen at a connector's first start at level 4, by the checkpoints under its source's name. The finish restarts nothing, so that start could be under the new name.

## The fix

A connector that starts below level 4 stores the former unit. Release 0.5.0 ignores that value and is still right, and backups leave it out until the finish.

A group whose source was removed under 0.5.0 still counts microseconds when it gets a new one. Its letters name the setting that mends that.

## The test

`TimeVersionsTest.sourceThatIsRenamedAfterTheUpgradeKeepsItsUnit`

## The cost

None.

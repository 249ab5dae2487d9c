# fenced-import-lifts-later-takedown

Status: fixed
Rank: 2

A complete import did not bring back a pardon that a gap of Debezium's had lost, so the item stayed hidden until a snapshot.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real PostgreSQL and Debezium. In its first form (commit f84d2de1) the import lifted a takedown that had been repeated after its fence. Letting it lift none mended that, and left this.

## The cause

An event that repeated the stored value kept that value's date, so no fence could be compared with it.

## The fix

Such an event now dates the value (`Places.writtenAnew`), and the import's correction conflicts with it in staging.
An import may then lift a takedown, if the group has a gap and the row has come through a database's log.
Deleting the guard altogether was weighed and not built. A plain topic's repeated takedown leaves no trace, and without a gap an export that differs is more likely from a replica that lags.

## The test

`ReloadsTest.takedownThatIsRepeatedAfterAFenceOutlastsItsImport`, and `StaleRepliesTest.completeImportBesideALogBringsWhatTheGapLostAndNoOldExportBeatsTheLog`. The tester's case is right, also with a version column that does not rise.

## The cost

A correction whose fence is older than a snapshot that repeats the wrong value now conflicts. Until `upgrade finish` an import lifts no takedown. See also [its regression](import-lifts-takedown-repeated-before-finish.md).

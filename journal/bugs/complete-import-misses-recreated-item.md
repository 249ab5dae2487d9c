# complete-import-misses-recreated-item

Status: fixed
Rank: 2

A complete import ended the gap, though the item whose creation was lost stayed deleted.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The item was 404, with no letter, in a healthy cluster.

## The cause

Only a connector's rows became dead letters when a tombstone refused them.

## The fix

During a gap of the owner, such a row of a complete import becomes the same letter (`ImportedRow`), and `replay --as-new` serves it.
Creating the item unasked was weighed and not built, since the tombstone may be an operator's.

## The test

`StaleRepliesTest.completeImportBesideALogBringsWhatTheGapLostAndNoOldExportBeatsTheLog`.

## The cost

The item waits for that replay.

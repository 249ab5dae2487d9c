# only-wrong-copy-deleted

Status: fixed
Rank: 2

A search copy that the audit found wrong was deleted before any replacement existed, and wrong copies went on answering if the shard had no other.

## Who found it

An independent tester, a model that wrote none of the code, who compared the changed tests with the promises.

## How it showed

`PlantedDamageTest.theOnlyCopyIsReportedAndKept` had been replaced by a test of the opposite, which no longer checked that `status` lists the copy. It came with the fix of `known-bad-replica-answers`, so no release deletes the copy.

## The cause

`Repairs` dropped a copy whether or not a sound one existed, also while the sound one was only restarting. It muted a wrong copy only beside a live one that was not known to be wrong.

## The fix

A wrong copy is always muted. Unless a sound copy is up to date, its folder is renamed, and is deleted only once the new index holds the cut and is on disk. A restart in between keeps it. Without a sound copy the rebuild does not wait for one that is stalled.

## The test

`PlantedDamageTest.theOnlyCopyIsReportedAndKeptUntilItsReplacementIsWhole`, which opens the kept files, and `noWrongCopyAnswersEvenIfAllAreWrong`.

## The cost

A shard whose live copies are all wrong answers 503 until the first is rebuilt: an audit finds only some of the wrong items, so no part of such a copy can be trusted. The node needs disk for two copies meanwhile.

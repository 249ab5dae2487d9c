# read-that-an-earlier-release-noted-is-believed

Status: fixed
Rank: 1

A topic of takedowns that 0.5.0 had wrongly taken for read stayed so after an upgrade or a restore.

## Who found it, and how it showed

The model that made the first fix named it as what remained.

## The cause

The note of a read was taken for its proof.

## The fix

The connector looks for a proof. Until it has one, a fenced import or a yes, `upgrade finish` is refused, and nothing is marked or closed. A backup says whether each read was proven, and a restore names the others before it loads.

## The test

`KafkaFirstReadTest.readThatRelease050NotedNeedsAProofOrAYesBeforeTheFinish` and `readInABackupOfRelease050NeedsAProofOrAYes`.

## The cost

A plain topic that has aged since a sound first read needs `sources resume` once, since nothing shows where that read began.

# known-bad-replica-answers

Status: fixed
Rank: 2

A search replica that the audit had found wrong went on answering until its turn, and an only copy was never repaired.

## Who found it

The manual listed it as a limit of the audit.

## How it showed

The manual said so.

## The cause

`Repairs` could only drop a replica, and did so only while two were up to date.

## The fix

The auditor mutes a wrong replica, for 30 s at a time, while the shard has a live copy that is not known to be wrong. It goes on indexing,
but answers no query and gives no files. An only live copy is rebuilt too.

## The test

`PlantedDamageTest.aCopyThatWaitsForItsTurnAnswersNothingWhileAnotherCan`, and `theOnlyCopyIsRebuiltToo`, which replaces a test of the old
behaviour.

## The cost

An only copy answers nothing while it is rebuilt. If the last sound copy dies, the muted ones stay silent for up to 30 s.

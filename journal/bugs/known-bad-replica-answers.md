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

The auditor mutes a wrong replica, for 30 s at a time. It goes on indexing, but answers no query and gives no files.
An only live copy is rebuilt too, beside its old files ([only-wrong-copy-deleted](only-wrong-copy-deleted.md)).

## The test

`PlantedDamageTest.aCopyThatWaitsForItsTurnAnswersNothingWhileAnotherCan`.

## The cost

An only copy answers nothing while it is rebuilt.

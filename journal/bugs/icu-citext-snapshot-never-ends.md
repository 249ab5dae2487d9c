# icu-citext-snapshot-never-ends

Status: fixed
Rank: 2

In an ICU database, the snapshot of a table with `citext` ids could go round for ever.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

It stayed at an id that ends in a capital sigma, and a later table of bans was never read.

## The cause

Its cursor was the folded id, which the server may sort before the row itself.

## The fix

The snapshot and the audit go on from the id as the server spelled it.

## The test

`PostgresCaselessIdTest.idsThatIcuFoldsOtherwiseAreCopiedOnceAndFoundAgain`.

## The cost

None.

# restore-fails-on-large-dead-letter

Status: fixed
Rank: 1

One dead letter of about 1 MiB made every backup unrestorable, although `backup` reported success.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`restore` exited 1 at every try, with "this request's body may have at most 1 MiB". No later state was loaded, and no connector started.

## The cause

Letters may have 3 MiB, but `PUT /v1/backup/state` had the general limit of 1 MiB.

## The fix

That route takes 32 MiB, which covers the largest letter with every byte escaped. Existing backups restore.

## The test

`RestoreTest.largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince`

## What it cost

Nothing. The route is for admins only.

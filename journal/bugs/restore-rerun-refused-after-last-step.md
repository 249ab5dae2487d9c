# restore-rerun-refused-after-last-step

Status: fixed
Rank: 3

A restore that was interrupted in its last step could not be run again.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The second run said "this cluster has items or sources".

## The cause

A restore was known only by the text of its interim configuration.

## The fix

The cluster remembers the point that it is restored from, and its configuration says how far that has come. A later run does what is left. Opening
also forgets the interim configuration, to which a rollback could have returned.

## The test

The second run in `RestoreTest.largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince`

## What it cost

Nothing.

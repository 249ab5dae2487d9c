# restore-trips-over-its-own-index-build

Status: fixed
Rank: 3

`restore` failed with "another change is under way", and that change was its own.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Exit 2 when the new cluster's groups differed in a way that needs a second index.

## The cause

The command did not wait for that index.

## The fix

It waits until each of its changes has settled.

## The test

`RestoreTest.largestValuesAndLettersComeBackAndNoRowThatWasTakenDownSince`, whose new cluster has another type

## What it cost

Nothing.

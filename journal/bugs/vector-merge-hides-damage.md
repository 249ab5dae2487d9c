# vector-merge-hides-damage

Status: fixed
Rank: 2

A merge gave a damaged vector file a new checksum, so the damage was never found and its items were missed for good.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

22 of 250 items were no longer found by their own vector, and nothing was logged.

## The cause

`Merge` copied the old file unchecked.

## The fix

It checks the old file first, as the merge of text does.

## The test

`VectorIndexTest.aMergeGivesDamageNoNewChecksum`.

## The cost

One more pass over the file for each merge.

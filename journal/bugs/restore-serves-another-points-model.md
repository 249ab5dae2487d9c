# restore-serves-another-points-model

Status: fixed
Rank: 2

A restore served the model that the new cluster had been started with.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. Items had the vectors of model 2 after a restore of a point of model 1.

## The cause

The restore applied an ordinary change, which makes another model only the next one.

## The fix

It goes through the blank configuration whenever the plan would leave a next model.

## The test

`BackupFolderTest`.

## The cost

One more change of an empty cluster's configuration.

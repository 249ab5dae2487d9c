# late-placeholder-of-old-item-false-letter

Status: fixed
Rank: 3

A deleted item's update with a placeholder became a dead letter, if the id's next creation was read first.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes, with events that a script wrote. The served values were right, and the cluster was unhealthy.

## The cause

The delete had taken the value that the update needs, and nothing asked whether the database had made the update before it.

## The fix

`DroppedAmendments` drops such an update, by the rule that a replay already had for its letter. The group must be unable to hide, and have had nothing since the delete.

## The test

`ReplayTest.placeholderIsALetterOnlyIfItWasMadeAfterItsItemsDelete`.

## The cost

A read of the row for each update with a placeholder that conflicts.

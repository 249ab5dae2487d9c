# replay-for-next-life-is-dropped

Status: fixed
Rank: 2

The replay of a dead letter for a deleted id's next life was answered `deleted` and lost, if its group had never been written.

## Who found it, and how it showed

`RemnantsTest`, once it sent replays. The same replay applied when it was sent a second time.

## The cause

`Tombstones.withFloors` replaced each cell that had never been written, and so dropped the life that the change had just given to its own.

## The fix

It keeps that life, in the edition of 0.6.0.

## The test

`LivesTest.replayForTheNextLifeWaitsOnATombstone`

## The cost

None.

# replayed-tombstone-kills-newer-item

Status: fixed
Rank: 1

Replaying an old tombstone's dead letter deleted the newer item under that id.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

A replay gave the delete a version above whatever was stored.

## The fix

The delete goes with its place. One from before the last creation is overtaken, and one from before the stored value stays a letter. An item that an
earlier release wrote has no place until its next event, so nothing can protect it before that.

## The test

`ReplayTest.oldTombstoneThatIsReplayedSparesTheNewerItem`. The case's script waits for a consumer group that has members, and the connector no longer
joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md).

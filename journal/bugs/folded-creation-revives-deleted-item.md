# folded-creation-revives-deleted-item

Status: fixed
Rank: 1

An old creation and a later plain update in one poll brought a deleted item back.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

`Batch` folded the two into a creation at the update's version, which passed the tombstone.

## The fix

Nothing is folded into a creation, for any source.

## The test

`EventsTest.lateCopyOfACreationRevivesNothingWithTheUpdateBehindIt`. `BatchTest` expected the fold, and now expects both changes. The case's script
waits for a consumer group that has members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the
configured group.

## The cost

One more call to staging for such a batch.

# sweep-skips-tombstones

Status: fixed
Rank: 2

A truncated verdict of a deleted item came back on the id's next item, and the audit called it clean.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The new item matched a value that was in no table.

## The cause

A tombstone keeps the groups that can hide, but the sweep passed over tombstones. The audit took a version of an earlier epoch for another writer's.

## The fix

The sweep examines what a tombstone keeps, and the audit any version of three or more parts, as the sweep does.

## The test

`PostgresItemsTest.truncationReachesTheVerdictThatATombstoneKeeps`.

## The cost

A deleted item's takedown that loses its row pauses the source too.

# refused-atomic-write-lands-on-tombstone

Status: fixed
Rank: 2

An atomic write that was refused applied its lines for groups that can hide, if a copy of it came after its item's delete. The id's next item inherited that value, so such a copy could lift a takedown.

## Who found it

A model that wrote none of the code, in [the promise check](../promise-check.md#the-check-of-070). The value that landed there replaced one that hid nothing.

## The cause

A shard remembers a refusal by the hash of the lines, in the order in which it tries them. On a tombstone it tries the owner's lines first, so the copy had another hash.

## The fix

From level 5 the hash is of the lines as they were sent. A shard also looks for the older kind of hash.

## The test

`RefusedWritesTest.aCopyStillConflictsOnceItsItemIsDeleted`.

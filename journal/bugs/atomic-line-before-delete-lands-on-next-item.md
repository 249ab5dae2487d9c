# atomic-line-before-delete-lands-on-next-item

Status: fixed
Rank: 2

An atomic write's lines before its delete landed on the next item, if that delete had already come by itself. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real processes.

## The cause

On a tombstone, other groups' lines wait for the creation. Those that stood before a delete waited too.

## The fix

A delete lets the waiting lines go first.

## The test

`RefusedWritesTest.lineBeforeARepeatedDeleteIsTheOldItems`.

## The cost

None.

# block-deleted-during-change-of-keys-stands

Status: fixed
Rank: 3

A block stood after its `DELETE`, if its table got other keys just before or after that.

## Who found it, and how it showed

It was what the fix of [altered-child-table-loses-changes](altered-child-table-loses-changes.md) left. The item stayed hidden, and the source paused, saying that the row had gone without a `DELETE`.

## The cause

The log names the row by one key, and the list by the other. After `USING id + 1000` nothing relates the two, so the delete was left to the sweep, which lifts no block.

## The fix

A table whose every change is in the log loses rows only by `DELETE` and `TRUNCATE`. So the sweep after a change of keys lifts the blocks that the copy did not find, if all of this holds:

- The slot has missed nothing, and the last sweep left no block standing.
- The table, its partitions, its place in the publication and the name and type of its id's column are the same, also when the copy has ended.
- The log has no truncation of it since.

Otherwise the source asks, as before. A rewritten partition looks just like a truncated one, and a rewritten table that is not published by name looks like one that was unlogged for a while. Nothing can prove the deletes there.
Release 0.5.0 drops the two new fields of the epoch, and so asks too.

## The test

`PostgresChildrenTest.blocksThatAreDeletedAroundAChangeOfKeysAreLifted`. The two tests after it guard the blocks that must stand.

## The cost

None.

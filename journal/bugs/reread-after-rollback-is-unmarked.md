# reread-after-rollback-is-unmarked

Status: fixed
Rank: 2

After a field's rollback, replies lacked old takedowns for about 4 s without a mark.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with 300,000 events to read again.

## The cause

The source's proof of freshness from before the switch still counted.

## The fix

The second reading of a field that can hide is now a first read, by [the rule of doubts](../doubts-and-proofs.md). The rollback asks for a yes, and replies name the source until the read has ended.

## The test

It has none of its own. The tester's case is right in a copy that adds that yes.

## The cost

That of a first read.

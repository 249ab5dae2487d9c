# release-leaves-without-its-mended-title

Status: fixed
Rank: 2

A transaction that lifted a takedown and then mended the title could serve the old title for a moment, if the title's group had a `hide_when` or a link of its own.

## Who found it

A tester, a model, saw it once in a random workload, after a kill. A fixer, also a model, then showed it on real processes with no fault.

## How it showed

The takedown's row was edited, and up to 4 ms later one transaction released the item and mended its title. A search found the old title for 129 of 400 items with a link,
and for 156 with a `hide_when`. One transaction that released 60,000 items showed it for 3 and for 5.

## The cause

Either row may be the release, so `ItemOrder` left them in the order of the statements, and `Sink` placed each by itself. The title had to wait for the earlier batch, which held another group of the item.
The release was of that same group, and went at once. The end of a batch or of a wave parted them too. The kill played no part.

## The fix

`Sink.takeTogether` puts such changes in one wave of one batch, which is one call of staging. A row that only holds a link or a derivation's input goes before a row that can hide.
All four cases now show no item (one run each).

Announcing one group first would make any order safe, but would hide every served item for a moment whenever a transaction changes both its rows.

## The test

`SinkTogetherTest` and `PostgresItemsTest.mendedTitlePrecedesItsReleaseAlsoIfItsRowHoldsALink`.

## The cost

Such a release may wait for one more batch.

## What remains

One call of staging is not atomic. In 0.4.0 it could be cut at 512 KB for a shard, or be throttled halfway for room, and if both groups have a `hide_when`, the order of the statements then decided.
Two tests in `RoomTest` forced each, and failed. Since 0.5.0, `Overtaking.belongTogether` keeps such neighbours in one request, and throttles the first with the second.

[An atomic write](../atomic-writes.md) has since replaced that, and nothing remains.

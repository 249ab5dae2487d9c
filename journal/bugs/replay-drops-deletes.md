# replay-drops-deletes

Status: fixed
Rank: 1

After a mended path, `dead-letters replay` threw deletes away, and the deleted rows were served for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

A replay gave a versionless delete the version just above what staging held, and read a whole page before it wrote any. The row's insert in the same
page then won.

## The fix

A letter keeps its stream, and is sent with its place as in the stream. An item's letters go one to a round (`stream/Replay`).

## The test

`TableHistoriesTest`, whose seeded histories must end equal to their table (`REPLAYED`). The case's script waits for a consumer group that has
members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

That of [places](../places.md). A replay takes a round for each letter of an item within a page.

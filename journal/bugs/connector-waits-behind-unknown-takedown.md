# connector-waits-behind-unknown-takedown

Status: fixed
Rank: 3

On a full shard, a throttled takedown of an unknown id held up its source's other takedowns.

## Who found it

The journal named it as a price of [counting room](../room-in-slots.md), and a model wrote a case for it.

## How it showed

A node had used all its room for items. After 200 takedowns of unknown ids in a topic, the takedown of a served item did not hide it.

## The cause

A connector must deliver each event, and has only so many batches in flight. The throttled ones took them all.

## The fix

A connector's takedowns of unknown ids may overdraw the room by a tenth, or by 256 MiB if that is less. Other senders can skip such a line, so theirs still stop at 100%.
Nodes of 0.5.0 neither grant nor use the overdraft.

No fix has no bound, since each such takedown must be kept somewhere. Past the overdraft the connector waits, and replies name it, as they do while it waits with a new item or an edit that has no room.

## The test

`RoomTest.connectorsTakedownsOfUnknownIdsGoOnPastTheRoom`.

## The cost

A full node may take up to 256 MiB from its page cache.

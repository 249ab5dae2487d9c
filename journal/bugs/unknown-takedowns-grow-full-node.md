# unknown-takedowns-grow-full-node

Status: fixed
Rank: 3

Takedowns of ids that a full node did not hold always passed, so millions of them could grow it past its room.

## Who found it

The model that made takedowns always pass, by reasoning. It was not shown on real processes.

## How it showed

In the simulator, a shard whose node had used all of its room applied the takedown of an unknown id.

## The cause

An index holds a row that waits for its owner's value, and no limit applied to a takedown.

## The fix

Such a takedown is `throttled` once the node's whole room is used, as an edit is. [One account of room](../room-in-slots.md) has the options.

## The test

`RoomTest.takedownsOfUnknownIdsEndWithTheRoomAndThoseOfItemsNever`

## The cost

At that point a connector waits behind such a takedown.

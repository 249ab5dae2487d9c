# counts-earn-room-for-title-edits

Status: fixed
Rank: 3

After a flood of new counts, a burst of title edits in the same group delayed a takedown by 13 to 15 s.

## Who found it

An independent tester, a model that wrote none of the code, in the first build of the [window](../hard-window.md). Release 0.5.0 took 10 s.

## How it showed

Puts that changed only `views` opened the window. Then 30,000 title edits of the same items were acknowledged within a second.

## The cause

The window counted all changes of a group alike, whether or not they changed its text.

## The fix

Live changes of a group with text or vectors earn room for 3,000 at most, and for fewer on a node with many shards. That also covers a flood that turns from short items to long ones.

## The test

`BurstsTest.cheapChangesOfAGroupWithTextEarnLittleRoomForItsDearOnes`.

## The cost

A shard takes at most 4,000 such changes in a round, or a MiB of them, and a pause of the index throttles a heavy sender sooner. That was not measured.

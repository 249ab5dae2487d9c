# waiting-parents-hold-up-edits

Status: fixed
Rank: 2

While 512 parents' copies waited for room, no other parent's edit reached its items, though it added nothing.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. It came with the fix of fan-out-ignores-room, and was in no release.

## How it showed

Out of disk, 600 creators got one more value. Another's rename and a pardon were acknowledged and not served until there was room.

## The cause

Parents that waited for room kept their places in `ParentSpreader`. With no place free, it took up no further change and shut the bulk lane.

## The fix

Once places are scarce, a parent whose newest value found no room is set aside. Its changes stay in the durable list, which is walked again for them in half
of the places at most, with a pause after each refusal.

## The test

`CopyRoomTest.editPassesFanOutsThatWaitAndTheyEndOnceThereIsRoom`

## What it cost

A parent that was set aside starts its laps over, and skips the items that have its value. The tokens of later parents in that shard still wait for room.

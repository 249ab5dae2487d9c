# no-spare-slot-drops-unread-changes

Status: fixed
Rank: 2

With no room to copy its slot, a new epoch dropped unread changes and opened no gap.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. A standby had taken the last slot. A takedown was served for 25 s, and a reused id kept the old item's values.

## The cause

The whole slot was dropped, and a new one made.

## The fix

The new epoch takes the old slot over, so nothing is lost and nothing closes. A reader of the old epoch is fenced by the stored epoch, at which it looks after it has opened the slot. Release 0.5.0 could not find such a slot, so until `upgrade finish` a gap opens before the drop.

## The test

`PostgresProgressTest.epochsWithNoRoomToCopyTheirSlotMissNoDelete`.

## The cost

The stored epoch has one more field.

# approval-passes-throttled-edit

Status: fixed
Rank: 2

A line that lifted a takedown passed its item's throttled edit, so the offending version was served.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With a node short of heap, a request mended a title and then approved the item. The answers were `throttled` and `applied`.

## The cause

`Room` let any write to a group that can hide pass, whatever its value. `ShardWrite` let any line of a later part pass a refused
line of another group.

## The fix

Both ask `Overtaking`, which lets only a takedown or a delete pass. A line that lifts a takedown passes only together with a later
takedown of its group, and is held back after all if that one is refused.

## The test

`OverloadTest.approvalDoesNotPassTheEditThatItApproves` and
`RoomTest.anApprovalPassesAThrottledEditOnlyTogetherWithALaterTakedown`.

## The cost

An item's later lines wait for as long as an earlier line of their request has no room.

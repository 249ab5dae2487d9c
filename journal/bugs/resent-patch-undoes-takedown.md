# resent-patch-undoes-takedown

Status: fixed
Rank: 1

A takedown passed a throttled earlier patch of its own group, whose resend then undid it.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

The answers were `throttled` and `applied`. After the resend the item was served.

## The cause

`Room` let every write to a hiding group pass the item's refused lines, also those of the same group.

## The fix

Such a write passes a refused line of its own group only if versions order the two. Otherwise it is throttled with it.

## The test

`RoomTest.aTakedownDoesNotPassAThrottledPatchWhoseResendWouldUndoIt`.

## The cost

A takedown that follows a patch for which there is no room waits as long as that patch. Sent alone, it passes.

# burst-of-title-edits-delays-takedown

Status: fixed
Rank: 3

After a burst of title edits, a taken-down item is served for up to ten seconds.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A node of two cores acknowledged 40,000 edits of items with long descriptions within a second.

## The cause

The gates of live writes are only open or shut, and an entry is filled to 1 MiB however small the window is. This comes from reading the code.

## The fix

The [window](../hard-window.md) is a hard limit, and an entry takes only the start of a request that has room. In one run of the case, the item was then served for 0.1 s.

## The test

`BurstsTest.suddenFloodIsServedInTime`, `cheapChangesEarnNoRoomForDearOnes` and `roomThatWasEarnedEndsWithIdleness`. They fail without the fix.

## The cost

Senders are throttled sooner, and a large write to an idle shard takes several rounds.

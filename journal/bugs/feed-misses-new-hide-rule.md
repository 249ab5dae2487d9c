# feed-misses-new-hide-rule

Status: fixed
Rank: 2

The feed of records said nothing when a change of configuration hid items, so a sink served them for good.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

After `spam` was added to a `hide_when`, the feed's last word on ten items stayed `visible`.

## The cause

The feed follows rows, and a second index changes what rows mean without touching them.

## The fix

A cursor of records names the index under which it was given. Under a later one, the feed starts again with every item.

## The test

`RebuildTest.theFeedGivesItsRecordsAgainUnderNewRules`.

## The cost

Every reader of records gets all items again after each second index. A cursor of 0.3.0 counts for the index that serves when it is
first used.

## What was tried

At first such a cursor was no longer taken as a fence, which `BackupTest` caught. A fence may now end in the same mark.

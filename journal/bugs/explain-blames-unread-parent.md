# explain-blames-unread-parent

Status: fixed
Rank: 3

For an item that was hidden because its parent's copy did not fit, `explain` said that the parent had not been read yet.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

An item whose [copy was left out](parents-outgrow-item-limit.md) stayed hidden, and neither `explain` nor `status` named the size.

## The cause

`RecordBuilder` took every linked cell that is owed and has no value for an unread one.

## The fix

A cell that has heard of its parent's version gets a reason of its own. The row does not say whether size or heap was lacking, so the reason names both. The same items are hidden as before.

## The test

`RecordBuilderTest.anItemWhoseCopyWasLeftOutSaysThatItDidNotFit`

## What remains

Such an item stays hidden after it has shrunk, until its parent or its link changes.

# feed-notices-out-of-order

Status: fixed
Rank: 1

After a scan the feed gave an item's notices out of order, and across a split a deleted item could end on an older put.

## Who found it

An independent tester, a model that wrote none of the code. It was also found as `feed-ends-on-old-version-after-split` and
`feed-notices-out-of-order-after-scan`.

## How it showed

Readers got versions such as 5, 2, 3, 4, 5, and with a split 2, 5, 3, 4.

## The cause

A scan gave each row as it was when its page was read, and then went on with the notices from where it had begun. A child shard was read
beside the notices that its parent still had to give.

## The fix

A scan leaves out what changed after it began, since that follows as a notice. A delete is dated by its owner's cell, so a later takedown of
the tombstone does not hide it. `FeedCursor.readable` holds a child back until its parent has been read up to the split.

## The test

`FeedOrderTest`.

## The cost

A group that changes during every scan of a shard is named only once the reader keeps up with that shard, or the group rests for one scan.

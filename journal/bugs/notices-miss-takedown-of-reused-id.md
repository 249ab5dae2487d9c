# notices-miss-takedown-of-reused-id

Status: fixed
Rank: 2

`/v1/feed/notices` never named a takedown that arrived between an id's delete and its new creation, although it hid the new item.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The group's last notice was of the older value, so a sink that reads the groups that notices name showed the new item.

## The cause

A change had one notice, for one group. A creation also brings the values that the tombstone kept into force. The same mistake was in two more places: a delete that an import has overtaken ends the values of other groups, and a scan that misses a delete passed over the values that ended with it.

## The fix

An entry of the `ChangeLog` names the other groups whose values its change begins or ends, and a scan names an ended value by its last version. One change's notices are never parted, since a cursor is a sequence.

## The test

`NoticesTest`, and `FeedOrderTest.aScanThatMissesADeleteNamesTheValuesThatEndedWithIt`.

## The cost

One byte of heap for each recent change. Nothing stored changes.

## What was set aside

A notice at the time of the tombstone's change. A reader that scans past the tombstone would never get it, and a sink forgets the item at the delete that follows.

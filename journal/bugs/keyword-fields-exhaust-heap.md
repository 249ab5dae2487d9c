# keyword-fields-exhaust-heap

Status: fixed
Rank: 2

Items with many keyword fields filled a small heap before writes were throttled.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

With 100 fields of distinct values and 256 MB, the node died at 150,000 to 190,000 items.

## The cause

Each segment's list of items lies on the heap, but counted only against the room for items, which is larger than the heap.

## The fix

An index counts the greater of its bytes and of those lists, scaled so that they fill the room when they fill their share of the heap. So placement, slots and `status --sizes` follow without a second account.
The case's node now throttles at 92,000 items, and lives.

## The test

`IndexMemoryTest.rareKeywordsFillTheRoomForItemsBeforeTheyFillTheHeap`.

## The cost

A node with dozens of such fields holds fewer items, and one that is already past the limit throttles after its upgrade.

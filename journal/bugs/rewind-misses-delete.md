# rewind-misses-delete

Status: fixed
Rank: 2

After the server was put back in time, a DELETE lost to an edit that the server had lost.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The item was only withdrawn, and its id's next item had its values.

## The cause

Inherited commits keep their epoch's number, but the new history uses the lost one's positions again.

## The fix

When the server has changed, an epoch ends with a time after which it cannot have read a commit: that of its last one if this is known, or else the
server's start. An inherited commit from after it takes the next epoch's number.

## The test

`PostgresUpkeepTest.deleteAfterARestoreOutranksTheEditThatWasLost`.

## The cost

It relies on the server's clock not being put back with its disk.

## What was weighed

Giving every inherited commit the new number would replay a DELETE from before the fork over the item that was created again.

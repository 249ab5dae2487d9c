# advance-ignores-rows-without-owner

Status: fixed
Rank: 2

While a shard's search replicas were all away, rows with no owner's value did not count towards how full it was, so it took more than they had room for.

## Who found it

A tester, a model, on real processes.

## How it showed

A group of 200 numbers was loaded ahead of the owner's rows until the only search node, of 256 MB, was full at 62,400 rows. With that node stopped, a leader of 1 GB took 30,272 more, and one of 256 MB took 9,649. With owner's rows it took 2,156.
After the 30,272, takedowns of unknown items were throttled, and those of known items applied. No node ended. One run each.

## The cause

[The advance](writes-outgrow-absent-search-node.md) was reckoned from the shard's count of items, which leaves out rows that the owner has not written. The index holds their values all the same.

## The fix

A shard also counts its living rows, in its stored state. No rule reads the count, so logs replay as before.
A store that kept no count gets an estimate when it is opened, from its first 1,024 rows.

## The tests

`UnknownRoomTest.rowsThatWaitForTheirOwnerCountTowardsHowFullAShardIs` and `UpgradedShardTest.rowsWithoutAnOwnerAreCountedInAStoreThatKeptNoCount`

## What was set aside

The shard's sequence bounds its rows and needs no count. But a small shard with many edits would then get only the least advance.

# count-passes-for-an-export

Status: fixed
Rank: 2

When an import overtook a delete, the new item could keep the old item's bulk value in a group that staging numbers.

## Who found it

The simulator. A change of pacing moved the timing of seed 16 of `random` on three nodes, and `deleted-stays-deleted` failed.

## How it showed

A group that staging numbers got its fifth value from an as-of bulk row. Then the owner's bulk row came at version 5, and after it the delete at 4. The delete ended the other groups, but not that one.

## The cause

[A late delete spares a bulk row](import-overtakes-delete.md) whose version lies between its own and the owner's, as part of the same export. `Inheritance` also applied that to staging's count of writes, which has nothing to do with the owner's versions.

## The fix

A count never spares a value. Logs of 0.4.0 are still decided as they were.

## The test

`InheritanceTest.bulkValueThatStagingNumberedEndsWhereverItsCountLies`.

## A wrong guess

[Carried rows](../carried-rows.md) were new, and were suspected first. A trace showed the same row on every replica.

# many-parents-in-one-entry

Status: fixed
Rank: 2

A round with many large parents, or a split's last fill with large dead letters, could pass the 8 MiB of a log entry and stop its leader.

## Who found it

An independent tester, a model that wrote none of the code, saw it by reading.

## How it showed

It did not show on real processes. In the simulator it does when changes of 120 parents of 100 KB pile up.

## The cause

A round joined up to 256 parents' rows whatever their size, and a fill was cut by its rows but not by its keys.

## The fix

A round takes no further parent past 1 MiB, and takes first those that have waited longest. A large fill goes key by key.

## The test

`LinkedGroupsTest.manyLargeParentsThatChangeAtOnceAllSpread` and `ChildWorkTest`.

## The cost

None.

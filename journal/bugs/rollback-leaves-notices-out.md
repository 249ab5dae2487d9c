# rollback-leaves-notices-out

Status: fixed
Rank: 2

A reader of notices that read while a group was removed never heard of that group's last changes after a rollback.

## Who found it

An independent tester, a model that wrote none of the code, once in a random workload on real processes.

## How it showed

A linked group had a value and no notice. With any group: write it, remove it, read the feed, roll back, and read on.

## The cause

The feed leaves out the notices of a group that is not in force, and moves the cursor past them. A rollback brings the values back without changing a row.

## The fix

A reader that has passed over such a notice gets a cursor that names the index, as those of records do. Under a later index it starts again, by a scan:
the shard's earliest notices would take it back to versions that it had left behind.

## The test

`RebuildTest.noticesThatWereLeftOutWithTheirGroupComeOnceItIsBack`.

## The cost

From then on that reader is given every item again at each change that builds an index. Other readers are not affected.

# founding-waits-for-old-disk

Status: open
Rank: 3

A new shard never gets a leader if its first founder loses its replica just as it founds the shard's group. Nothing is lost, since the shard has taken no write.

## Who found it, and how it showed

The model that made [the last check](../last-check-0.7.0.md), with `freshet simulate --nodes 5 --seed 8317819`. That was one of over 2,000 new seeds.
The stores of n0 failed in the cluster's first second, and n0 then came back with an old copy of its folder. Shards 0 and 2 name n0 as a founder, and had no leader 90 s after all faults had ended. Shard 1 and the control group were sound.

## The cause

This comes from the log and the code, and was not confirmed by a fix. n0 recorded that it had founded both groups, but its stores did not open, so no other founder heard of that.
As an old disk, it then gave up those replicas, and rightly remembered that it had held the groups. `Enrolment` founds a group only if [no founder has ever held it](../../docs/internals/replication.md#founding), so the other two wait for ever.

## A fix to try

If all other founders say that they never held the group, and their disks have passed their checks, the first founding cannot have had a majority. The control group could then give the shard a new group.
That touches the rule which keeps wiped disks from starting a second history, so it needs the simulator's `old-disk` and `snapshot` scenarios. Until then, start such a cluster again with empty folders.

## Its test

`SimulationTest.shardsAreFoundedThoughTheirFirstFounderGetsAnOldFolder` is expected to fail. It rests on a seed, so another change can make it pass without a fix.

# starved-node-stays-marked

Status: fixed
Rank: 3

A node that was marked as slow for lack of cores kept the mark for good, if its cores had 65 to 80% of the usual speed. It led nothing, and counted as slow when replicas were placed.

## Who found it, and how it showed

The fault `starved-node`, which waited in vain for the warning to end. The node had timed its cores at 78% of the median during a crowded start.

## The cause

A mark for slow cores is set below 0.65 of the median speed, and ends above 0.8. The second threshold was applied to any marked node, whatever had marked it.

## The fix

The control leader remembers which nodes it has marked for their cores. Only those have the higher threshold.

## The test

`SlowNodesTest.markForStarvationEndsOnCoresThatAreOnlySomewhatSlow`.

## The cost

A new control leader does not know the reasons. It ends a mark for cores of 0.65 to 0.8 after 30 s.

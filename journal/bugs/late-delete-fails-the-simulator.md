# late-delete-fails-the-simulator

Status: open
Rank: 2

If a bulk row overtakes its item's delete, the late delete drops the other groups' earlier values while the item stays served, which the simulator counts as a loss of acknowledged writes.

## Who found it

The simulator, in seeds 16, 30, 42, 69, 91 and 299 of the first 400 on five nodes.

## How it showed

`acknowledged-writes-survive` or `served-exactly-at-the-cut` failed. In the four that were read, the item lacked an early write of another group than the owner.

## The cause

It came with [the fix of an import that overtakes a delete](import-overtakes-delete.md): the commit before it fails none of these ways in 400 seeds. That rule drops such values on purpose.
Whether it drops only the deleted item's, so that the checker must learn the rule, or also a living item's, is not known.

## The attempt

None yet. The checker and the seeds are unchanged.

## The test

`testbed/open-bugs/late-delete-fails-the-simulator`

## The cost

None.

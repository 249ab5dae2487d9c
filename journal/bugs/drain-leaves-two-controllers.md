# drain-leaves-two-controllers

Status: fixed
Rank: 2

A drain shrank the control group to two members, and the next restart stopped all searches.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Three of four nodes had the `control` role, and one of them was drained. `status --check` passed.

## The cause

A drain asked for only one other node with that role.

## The fix

The group may shrink only to the number of staging copies, which is how an operator says what must be outlived.

## The test

`HealingTest.aDrainLeavesTheControlGroupAsManyMembersAsStagingHasCopies`, which failed without the fix.

## The cost

Such a drain needs a further node with the role first, or fewer copies.

## What remains

`status` does not name a group that an earlier release has shrunk, or that began with too few such nodes.

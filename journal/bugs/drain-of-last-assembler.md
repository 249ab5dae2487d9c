# drain-of-last-assembler

Status: fixed
Rank: 2

The last assembler could be drained, and once it was stopped no change became searchable.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

None of 100 acknowledged writes was searchable after 25 s, and `status` never mentioned assemblers.

## The cause

A drain checked only the staging, search and control roles.

## The fix

It also needs another live assembler, and another node for sources if this one runs any. `status` names a shard without a live assembler.

## The test

`HealingTest.theLastAssemblerAndTheLastSourceNodeCannotBeDrained`.

## The cost

None.

# removed-group-lists-debts-without-inputs

Status: fixed
Rank: 3

A deriver that had not yet heard of its group's removal was given that group's debts with no inputs.

## Who found it

The simulator's scenario `removal`, on five nodes, with seeds 2, 7 and 23. It was not shown on real processes.

## How it showed

The simulated deriver failed on the missing inputs. The real ones require them too.

## The cause

A leader listed the debts of any group, but could add inputs only for one in its configuration.

## The fix

It lists none for a group that it does not have. No answer to them could be stored.

## The test

`RemovedGroupsTest.aDeriverThatHasNotHeardOfItsGroupsRemovalIsGivenNoDebts`

## What it cost

Nothing.

# linked-version-below-its-pending-one

Status: fixed
Rank: 3

A linked or derived group was served below the version at which it had been pending.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. It was pending at `[7,0]`, and served at `[5,4]`.

## The cause

The assembler made the pending version up from the input's debt, and staging never heard of it.

## The fix

Such a group is pending at 0. See [one order](../one-order.md) for the rule.

## The test

`EarlyValuesTest.groupIsNotOwedBelowTheVersionAtWhichItWasPending`.

## The cost

None is known.

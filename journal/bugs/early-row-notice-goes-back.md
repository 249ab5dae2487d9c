# early-row-notice-goes-back

Status: fixed
Rank: 2

The feed's versions went back for a row that came before its item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The notices were `[7,0,0,0,999]` and then 7.

## The cause

A notice included the stamp of the wait.

## The fix

Notices go by `Cell.noticed`, which leaves it out. See [one order](../one-order.md) for the rule.

## The test

`LivesModelTest` checks each step's notice.

## The cost

None is known.

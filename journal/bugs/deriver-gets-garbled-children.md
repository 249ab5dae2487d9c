# deriver-gets-garbled-children

Status: fixed
Rank: 2

A service got children's lists without their nulls, and their texts as one string.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. One child's value was taken for another's.

## The cause

It was sent the stored form, without the ledger that says whose each value is. The rules compared that form too, so a value that moved to another child derived nothing.

## The fix

The ledger travels with the inputs, and the lists are written by the code that a get uses. From level 4 the rules compare those lists.

## The test

`DerivationTest.serviceGetsChildrenAsAGetShowsThem`, which fails without the fix.

## The cost

A change of children reads their list twice more for each input. While a node of 0.5.0 leads a shard, a deriver of 0.6.0 leaves pending what needs both children and another group.

# owed-parent-holds-up-others

Status: fixed
Rank: 3

One large creator that stayed owed kept other creators' new items hidden for up to 15 s.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

New items waited 7 to 15 s beside 150,000 that could not be answered.

## The cause

The resolver walked all debts in turn, also those that no read could pay.

## The fix

Items that wait with their parent are in a list of their own, which the resolver never walks.

## The test

`LinkedGroupsTest.theItemsOfAnOwedParentHoldUpNoOthers`.

## The cost

None.

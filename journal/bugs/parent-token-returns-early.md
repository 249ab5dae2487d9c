# parent-token-returns-early

Status: fixed
Rank: 2

`wait_for` with a parent's token succeeded while many of its items lacked the write.

## Who found it

An independent tester, a model that wrote none of the code, found it on release 0.3.0.

## How it showed

It counted about 3,000 of 5,000 items.

## The cause

A spread left the items of an announced parent to the resolver's bulk list, which no token waited for while any parent was owed.

## The fix

The spread itself pays the items that wait with their parent, and tokens always wait for the bulk list.

## The test

`LinkRulesTest.theSpreadOfAnAnnouncedValuePaysTheItemsThatWaitedForIt`.

## The cost

None.

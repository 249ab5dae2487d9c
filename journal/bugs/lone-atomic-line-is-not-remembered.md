# lone-atomic-line-is-not-remembered

Status: fixed
Rank: 2

The refusal of an item's only line in an atomic write was not remembered, so a late copy could apply.

## Who found it, and how it showed

A tester, a model that wrote none of the code, suspected it by reading. The test below then showed it.

## The cause

A lone line skipped the trial in which refusals are noted.

## The fix

It takes the trial too, in the edition of 0.6.0.

## The test

`RefusedWritesTest.theRefusalOfAnItemsOnlyLineIsRememberedToo`, which fails without the fix.

## The cost

Such a line is decided twice. That was not measured.

# debt-falls-between-sweep-and-notices

Status: fixed
Rank: 3

A debt made just as hanging retries took a resolver's last place waited until one of them ended.

## Who found it, and how it showed

A model, when `ManyDebtsTest.newDebtIsPaidWhileRetriesFillEveryPlace` failed once. It was not shown on real processes.

## The cause

The resolver began to follow notices only when a further retry found no place. A debt from between the two moments was left to the sweep, which had no place for it.

## The fix

Notices are followed from before the last place is taken.

## The test

The same test, which now makes its debt at that very moment.

## The cost

None.

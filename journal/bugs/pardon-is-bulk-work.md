# pardon-is-bulk-work

Status: fixed
Rank: 3

Lifting a ban took 24 to 81 s while other parents kept changing.

## Who found it, and how it showed

The benchmark showed it. It now takes 0.4 s for 15,000 items beside 200 busy parents.

## The cause

A pardon was an ordinary edit, so it got an equal part of rounds that were paced like bulk rows.

## The fix

A live pardon is listed apart, is opened ahead of its turn, and has rounds of its own. They are live writes, and unlike a ban's they wait while the shard is shut.

The index's hard window counts such a round as one change, so only the limits of 2 s and 10,000 changes bound a pardon. Counting each item, in the fan-outs' window or in the live one, failed the test beside 3,000 busy parents.

## The test

`BansTest.aPardonDoesNotShareTheRoundsOfBusyParents`, which fails without the fix.

## The cost

The store has a new list, so the fix begins at `upgrade finish`. A large pardon takes one source's share from the live writes.

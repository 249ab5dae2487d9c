# sound-creators-delete-reported-as-ban

Status: fixed
Rank: 3

With two hops, deleting any creator who had a network raised a false alarm of a standing ban.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`StandingBans` took any kept field for a ban, and a link is always kept.

## The fix

It reports only a debt, or a value that hides now.

## The test

`PostgresItemsTest.deleteOfAParentThatKeepsOnlyItsLinkIsNoLetter`.

## The cost

None is known.

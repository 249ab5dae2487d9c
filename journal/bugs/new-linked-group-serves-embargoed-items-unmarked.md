# new-linked-group-serves-embargoed-items-unmarked

Status: fixed
Rank: 2

A time of `serve` that was given to a linked group during its backfill hid only the items that the backfill had reached.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

Such a change applied at once. The build for a new `hide_when` did not wait for a served group's backfill either.

## The fix

A change that lets a served linked group hide in a further way waits until the links are indexed, before anything is stored. Replies during the backfill are still unmarked: see [new-group-passes-negated-filters](new-group-passes-negated-filters.md).

## The test

`RevealsTest.onlyANewWayForAServedLinkToHideNeedsItsLinksIndexed` and `LinkedGroupsTest.soDoesARuleThatIsGivenToIt`. Only the tester's script covers the route that joins the two.

## The cost

On a large cluster, such a change may have to be sent again.

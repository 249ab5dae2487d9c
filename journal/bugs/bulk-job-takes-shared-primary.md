# bulk-job-takes-shared-primary

Status: fixed
Rank: 3

A bulk job of a group that can hide took a primary that it shared.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Live titles waited up to 19.9 s. They now take 0.5 s.

## The cause

A turn's urgency went by the group, whatever it was asking about.

## The fix

It goes by the foremost question that waits, and bulk work comes last.

## The test

`LookupOrderTest.bulkJobOfAGroupThatCanHideLeavesASharedPrimaryToLiveEdits`, which fails without the fix.

## The cost

The retries and hot items of a group that can hide now take turns with other groups' new questions.

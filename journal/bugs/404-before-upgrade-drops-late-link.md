# 404-before-upgrade-drops-late-link

Status: fixed
Rank: 2

If release 0.6.0 kept an item's link beside a lookup's 404, a late link below that 404 still lost after the upgrade, so its parent's ban or expiry missed the item.

## Who found it, and how it showed

`AnyOrderTest`, in 1 of 12,000 histories with an upgrade. Under 0.6.0, version 1 links to a parent whose expiry is in the future, and a 404 comes for version 3.
After `upgrade finish`, version 2 arrives, which links to a parent that has expired. The id's next item is served. Release 0.6.0 lost such late values too.

## The cause

Release 0.6.0 stored the 404's version in place of the link's. So nothing says that version 2 is newer than the link that was kept.

## The fix

Such a cell is read with an earlier write of the kind `UNDATED`, which stays through the item's delete. A late value below it whose links differ from the kept ones adds a `DOUBT`, which hides the item.
A value above the 404 passes both, and so does `freshet release`. A copy of the kept value raises no doubt.

Letting the late link simply bind was rejected: an old copy would then lift the kept link's ban.

## The test

`LateLinesTest.lateLinkBelowA404OfTheLastReleaseHidesTheItem`, with the next item before the upgrade, after it, and after the late link. Two more tests there end the doubt. All fail without the fix.

## The cost

A replay of an older, different link hides such an item until its next value. What 0.6.0 left of a deleted item does not say whether a 404 came, so there this holds for every looked-up link that it kept.

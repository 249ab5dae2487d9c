# skipped-life-lifts-inherited-ban

Status: fixed
Rank: 2

An early child of a life that was then skipped lifted the ban of an earlier life's child. No release had this.

## Who found it, and how it showed

A tester of the fixes, a model that wrote none of them, on real nodes. Its control passes.

## The cause

The fix of [later-lifes-empty-link-keeps-old-parent](later-lifes-empty-link-keeps-old-parent.md) also unlinked the parent for a line of children, which then took the old link over.

## The fix

That fix now covers only a whole value of a group without children, which takes nothing over.

## The test

`KeptToHideTest.earlyChildOfASkippedLifeLiftsNoBan`, which fails without the fix.

## The cost

None.

# mistyped-owner-life-cannot-be-mended

Status: fixed
Rank: 2

After one mistyped life in the owner, every edit and the delete were dropped.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The life was 2062 for 2026.

## The cause

No correction changed an item's life.

## The fix

One with `replaces=any` gives the item the life that it names. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.correctionMendsTheOwnersMistypedLife`.

## The cost

The other groups ended with the mistyped life, and must be sent again. A late copy of the wrong write needs another correction.

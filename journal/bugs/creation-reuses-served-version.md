# creation-reuses-served-version

Status: fixed
Rank: 2

After a corrected import, a new item could be served at the very version at which the deleted one had shown other content.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. An import had the wrong version 15, and its correction to 13 let a delete at 14
take effect. The creation at 15 was then served at 15 again. 0.3.0 serves it at `[15, 2]`.

## The cause

`Tombstones.shownBefore` forgot a shown version that equals the creation's, taking it for that creation's own announcement. Since a correction can complete a delete, a value may have had it.

## The fix

It is forgotten only if it is also the floor, which a debt is and a corrected value is not.

## The test

`ServedVersionsTest.newItemIsServedAboveAWrongImportOfItsVersion`

## The cost

None.

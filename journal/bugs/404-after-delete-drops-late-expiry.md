# 404-after-delete-drops-late-expiry

Status: fixed
Rank: 2

If a delete and a later version's 404 both overtake a looked-up time of `serve`, or its announcement, the id's next item may be served.

## Who found it, and how it showed

The fixer of [404-ends-late-expiry-of-deleted-item](404-ends-late-expiry-of-deleted-item.md), a model, with its tester's script of random orders on a real node.
Of 1,200 ids, 7 were served that should have been hidden. Another 7 stayed hidden or pending that should have been served.

## The cause

The 404, the floor and the deleted item's last value shared one version in the cell. The 404 raised it, so the expiry seemed to be an older value.

## The fix

[Rising cells](../rising-cells.md) keep an ended item's values apart from its 404s, and a 404 passes no value.

## The test

`LateLinesTest.expiryBindsThoughADeleteAndA404HaveOvertakenIt` and `soItDoesIfNoLineNamesItsLife`, which both fail under the rules of 0.6.0. `AnyOrderTest` shuffles such histories.

## The cost

That of rising cells, which that entry gives.

# next-lifes-404-drops-late-takedown

Status: fixed
Rank: 2

If a lookup's 404 for the next item came before the deleted item's takedown, the next item was served.

## Who found it, and how it showed

`AnyOrderTest` found it in 9 of 1,000 histories with `hide_when` and a lookup, and shrank it to three lines.

## The cause

By reading, the 404's version counted as the next life's word, and so passed the takedown.

## The fix

Only a stated value passes a takedown. See [rising cells](../rising-cells.md).

## The test

`LateLinesTest.takedownBindsThoughTheNextLifes404HasOvertakenIt`, which fails under the rules of 0.6.0.

## The cost

None.

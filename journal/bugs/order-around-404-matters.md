# order-around-404-matters

Status: fixed
Rank: 2

Around a lookup's 404, some orders of arrival left an item hidden though its takedown had been lifted, or dropped a late value.

## Who found it, and how it showed

`AnyOrderTest`, written by a model that wrote none of the rules. Beside [next-lifes-404-drops-late-takedown](next-lifes-404-drops-late-takedown.md), it found these:

- A takedown that a 404 had followed needed a version above that 404's to be lifted.
- A late value below a 404 lifted no earlier life's takedown.
- After a row's delete and a 404, no late value between the two counted.
- Two 404s in the wrong order left the item hidden.
- An owner that was only announced for a new life refused that life's lower versions, and so stayed hidden.

## The cause

`EndedLives` compared with the cell's version, which a 404 raises. The cell also remembered only one version that a 404 had skipped, and a new life's owner kept the earlier life's floor.

## The fix

`EndedLives` compares with the last value's version. A 404 is one of the cell's [earlier writes](../rising-cells.md), and answers its own announcement. A life's own rows ignore an earlier life's floor.

## The test

`AnyOrderTest`, with lookups, which showed each of them before its fix.

## The cost

A looked-up group that can hide keeps up to 16 announcements and 404s in its cell, until its next value.

# moved-child-takes-truncated-childs-value

Status: fixed
Rank: 2

A child that moved to another item got the long value of a truncated child with the same key, and kept it.

## Who found it, and how it showed

`PostgresRandomChildrenTest` with seed 100: a block ended without its note. A tester, who was a model, had suspected it in release 0.5.0.

## The cause

The log leaves out a long value that an update does not touch, and staging takes it from the item's child of that key. A truncated child is listed until the sweep, and a block for longer.

## The fix

Only a child that stays with its item keeps stored values. One that moves is read.

## The test

`PostgresChildrenTest.movedChildTakesNoValueFromATruncatedOneWithItsKey`.

## The cost

None, since such a child was read before too, unless it met this bug.

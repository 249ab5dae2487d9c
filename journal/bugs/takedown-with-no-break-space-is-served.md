# takedown-with-no-break-space-is-served

Status: fixed
Rank: 2

A takedown that ended in a no-break space hid nothing.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. A CSV cell held `Blocked` and U+00A0.

## The cause

`String.strip` leaves no-break spaces.

## The fix

Every space of Unicode is trimmed, and so are the three that have no width.

## The test

`TakedownsTest`, which fails without the fix.

## The cost

None is known.

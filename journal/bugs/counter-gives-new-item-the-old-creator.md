# counter-gives-new-item-the-old-creator

Status: fixed
Rank: 2

One `add` gave a new item the deleted item's creator, who had been pardoned meanwhile. No release had it.

## Who found it

An independent tester, a model that wrote none of the code, on real processes, while attacking the fix of [sweep-lifts-embargo](sweep-lifts-embargo.md).

## The cause

The edit built on the whole remnant.

## The fix

That of [counter-of-next-life-lifts-embargo](counter-of-next-life-lifts-embargo.md), which drops a link whose parent hides nothing.

## The test

`KeptToHideTest.counterOfTheNextLifeKeepsTheEmbargoAndTakesNoHarmlessLink`

## The cost

If the parent still hides, or is unread, at the moment of the edit, the link does become the new item's own, and is served after a pardon. A cell cannot mark single fields as kept.

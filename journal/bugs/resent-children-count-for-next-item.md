# resent-children-count-for-next-item

Status: fixed
Rank: 2

A resent line of children that named no life was applied to the id's next item.

## Who found it, and how it showed

The model that fixed [the same bug for puts](resent-approval-lifts-next-lifes-takedown.md) noted it. The tests below then showed it.

## The cause

Such lines were not checked. A child also applies below its group's version, so the check for puts would have missed a new item whose versions had gone on.

## The fix

A later life always notes how far the earlier one's children had come. A line without a life is `invalid` up to there, unless the list's own floor already stops it or it may hide the item.

## The test

`LivesTest.copyOfChildrenThatNamedNoLifeLeavesTheNextItemAlone` and the test after it. Both fail without the fix.

## The cost

A new line without a life is refused too, until its version passes the old item's.

# resent-delete-kills-next-life

Status: fixed
Rank: 1

A resent delete that named no life deleted the id's next item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. One request held a delete at version 8 and the next life's row at version 1, and was sent twice.

## The cause

The new life had started its versions again, so nothing was left that the copy could lose to.

## The fix

The owner's cell remembers its last line without a life. A delete at that version, or a put up to it, is `invalid` on a later item whose versions are still below it. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.copyOfALineThatNamedNoLifeLeavesTheNextItemAlone`.

## The cost

A real delete of the new item at that very version must name its life. Only the last such delete is remembered.

# early-row-builds-on-old-items-value

Status: fixed
Rank: 1

A row that came before its new item lost to the old item's value, or was merged into it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The new item had 1,001 views and the old one's private note.

## The cause

A value without a life was not cleared for a later one.

## The fix

`Cell.lifeBeside` gives such a value its item's life. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.earlyRowStartsAfreshBesideValuesThatNamedNoLife`, and `LivesModelTest`.

## The cost

None is known.

# lagging-404-buries-new-life

Status: fixed
Rank: 1

A lagging replica's 404 for an earlier life withdrew the new item, whose later writes all lost.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. The old item was deleted at version 9, and the new one's versions 1 to 3 were never served.

## The cause

The 404's life was not read, and its version became the new life's bar.

## The fix

A 404 has a life and passes the same fence. One that names none withdraws only up to the announced version. See [one order](../one-order.md) for the rule.

## The test

`LookupLivesTest`.

## The cost

Where versions have started again, a reply without a life counts only from the primary, or after `lag_ms`.

# lagging-replica-swallows-new-lifes-takedown

Status: fixed
Rank: 1

A lagging replica's reply about an id's earlier life passed for the announced value.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. 19 of 20 new items were served though their takedowns were announced.

## The cause

The fence compared versions alone, and a debt had no life.

## The fix

`ReplyFence` and `Staging.Debt` go by `LifeVersion`. An announcement without a life takes its item's. See [one order](../one-order.md) for the rule.

## The test

`LookupLivesTest`, with five kinds of lagging reply and a seeded run.

## The cost

If only the announcement or only the reply names a life, each lookup also reads the item's row.

# complete-with-life-leaves-swept-rows-hidden

Status: fixed
Rank: 2

With `--life-column` or `--correct`, a whole export did not bring swept rows back.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on real nodes. 30 of 100 items stayed missing.

## The cause

`ReloadToken` knew only a bare put.

## The fix

It keeps the row's life. A correction that loses is sent again as a plain reloaded row. See [one order](../one-order.md) for the rule.

## The test

`LivesApiTest`.

## The cost

A correcting reload writes each superseded row twice.

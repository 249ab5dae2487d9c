# huge-reranks-hold-up-small-ones

Status: fixed
Rank: 3

Sixteen clients with huge `rerank` expressions made an ordinary one answer 503.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

It was seen once, and has no script.

## The cause

`LongReranks` ran all second stages that are too long for the loop in the order of their arrival.

## The fix

The shortest goes first, so it waits only for the one that is running.

## The test

`CostlyRequestsTest.aShorterSecondStagePassesTheLongOnesThatWait`.

## The cost

A huge one may reach its deadline while shorter ones keep that thread busy.

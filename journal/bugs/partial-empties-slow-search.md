# partial-empties-slow-search

Status: fixed
Rank: 2

With `"partial": true`, a search that needed over a quarter of its timeout returned no hits from a healthy cluster.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

It answered 200, with every shard missing.

## The cause

Each call of a partial search got a quarter of the time that was left.

## The fix

It gets all the time, as any search does. A shard is left out only if its nodes fail their probes or lack the view.

## The test

`ReadPathTest.aPartialSearchHasAllItsTimeWhileEveryNodeIsUp`.

## The cost

A partial search on a node that is up but too slow now fails at its timeout.

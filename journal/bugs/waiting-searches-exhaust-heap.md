# waiting-searches-exhaust-heap

Status: fixed
Rank: 2

A few hundred waiting requests of 14 kB killed a node with a heap of 1 GB.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Each had 32 searches of 16 long words with `"match": "best"`, and a `wait_for`.

## The cause

Only a request's body was counted, and its parsed form was over 200 times as large.

## The fix

Gateways and hubs count ten times a search's size on the wire against a share of its own, as soon as it is parsed. Small searches may fall back on the share for bodies, so a flood of large ones does not refuse them.

## The test

`CostlyRequestsTest.waitingSearchesAreCountedAsTheyAreParsed`, which failed without the fix.

## The cost

Past 1/32 of the heap, large searches get 429.

## What remains

The heap's shares still add up to more than the heap, so all kinds of flood at once may fill it.

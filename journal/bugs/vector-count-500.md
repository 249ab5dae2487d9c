# vector-count-500

Status: fixed
Rank: 2

A vector search with `"limit": 0` answered 500 wherever no node had over a quarter of the shards.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Counts and facets beside a vector failed on four nodes with one copy.

## The cause

The search was narrowed although it ranked nothing, and the check for hits that were kept back took the last of none.

## The fix

`Shares.narrow` leaves a search of depth 0 alone.

## The test

`ReadPathTest.aVectorSearchMayAskForCountsAloneOfManyNodes`.

## The cost

None.

# multi-search-flood-fails-gets

Status: fixed
Rank: 2

48 clients of `/v1/searches` made a healthy node fail a fifth of its gets.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The gets failed at once with "has too many queries waiting".

## The cause

A request of 32 searches took one turn, so the turns at rest already filled a node's queue. A full queue refused reads by id too.

## The fix

A request takes a turn for each two of its searches. Reads by id and fetches have as much room again in the queue.
Running a few of a request's searches at a time was not built: the later ones could find the cut's views gone, and the request would start over for ever.

## The test

`CostlyRequestsTest.readsByIdPassAFullQueueOfSearches` and `requestsOfManySearchesTakeManyTurns`.

## The cost

Such requests wait in line, or get 429, sooner.

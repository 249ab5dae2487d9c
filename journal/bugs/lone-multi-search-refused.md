# lone-multi-search-refused

Status: fixed
Rank: 3

An idle node fails a lone `/v1/searches` every time.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Its 16 searches each sorted 10,000 hits by 1,500 bytes of keywords, with a heap of 512 MB.

## The cause

All start at once, and together pass the share for rankings. One refusal fails the request. This comes from reading the code.

## The fix

In `GroupRun`, a search that finds no room at a replica or for its reply runs again alone, once its siblings have ended. A lease keeps the cut's views meanwhile.

## The test

`CostlyRequestsTest.searchesThatFindNoRoomBesideTheirSiblingsRunAgainAlone`, which fails without the fix.

## The cost

In a true overload, such a request fails only after its other searches have ended, and after one more call.

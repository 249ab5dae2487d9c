# word-search-waits-for-table-after-table

Status: fixed
Rank: 3

On slow nodes, searches by words failed with 503 for about ten seconds after a first load, while the cluster was healthy and answered other searches.

## Who found it

A model that wrote none of the code, in the failed requests of [the promise check](../promise-check.md#the-check-of-070), on starved cores.

## How it showed

Two of the first four runs had three and four searches that ended with `no search replica of shard 0 answered (… has no view at the cut)`. In the run that was examined, all of them had words.

## The cause

A search waits up to 3 s for the table of word statistics, and then takes the last one and says `provisional_scores`. But each renewal that ended well began the 3 s again, also when it brought no table for this search.
So did each new attempt, which a wait of 400 ms makes necessary, since replicas forget a cut by then. A small index has short-lived tables, so the next cut needed another. The waits used up the search's time.

The simulated cluster shows searches of up to 4.7 s this way. That the real failures had this cause is inferred from their words and their times.

## The fix

One patience covers all the renewals and attempts of a search. A first try, which counted only across attempts, changed nothing.

## The test

`ScoringTest.aSearchWaitsThreeSecondsInAllThoughEveryTableComesTooLate` fails without the fix when a call to the control group takes 400 ms.

## What remains

A count is still made at the cut of the search that asked for it. If three calls to the control group take over 400 ms while changes flow, it fails, and scores stay provisional for that long.

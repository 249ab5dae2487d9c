# hybrid-pages-may-not-fit

Status: fixed
Rank: 3

Pages of a search with words and a vector could repeat and miss hits.

## Who found it, and how it showed

A model, by comparing the manuals of two releases. A script then showed it with vectors that were made for it.

## The cause

The search skipped vectors by an estimate, with a margin of five deviations. A vector near one axis of the fixed rotation is misjudged by more.

## The fix

Such a search compares every code again, as in 0.4.0. The second set of margins is deleted; commit 9b907c4a has it.

## The test

`VectorIndexTest.scanThatMissesNoneFindsTheSameHoweverManyAreWanted`.

## The cost

The gain that [vector-sections](../vector-sections.md) records for fused searches is given up.

# hybrid-offset-pages

Status: fixed
Rank: 2

`offset` pages of words with a vector could repeat or skip an item.

## Who found it

It was noted in [words as written](../words-as-written.md).

## How it showed

Four pages of 100 differed from one of 400.

## The cause

The vector's ranking was approximate. A neighbour that only a deeper search, or another replica, found shifted every later rank.

## The fix

A search that is fused with words compares every vector that passes its filter.

## The test

`SpreadNeighboursTest.pagesOfWordsWithAVectorFitTogether`.

## The cost

In `bench-queries` at 500,000 items, on busy cores, such a search took 18 ms of CPU against 5 to 8, and it grows with the items. A search by
a vector alone stays approximate, so its `offset` pages can still shift.

# synonyms-missed-in-unspaced-queries

Status: fixed
Rank: 2

A Chinese or Japanese synonym worked only if the viewer typed a space beside it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The pair of characters across the entry's edge stayed required.

## The fix

The synonym meets that pair too. If no other pair holds the pair's outer character, the synonym must stand beside it. Entries of one character are now found inside a word.

## The test

`MeaningTest.synonymNeedsNoSpaceWhereItsScriptHasNone`.

## The cost

Up to two more variants for each synonym.

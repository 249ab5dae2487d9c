# hybrid-symbol-query-empty

Status: fixed
Rank: 2

A search by words and a vector gave nothing, or 400, when the typed text had no word.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`€ ?` beside a vector found no neighbours.

## The cause

A text without words replaced the filter with one that holds for nothing, and the vector obeyed that too.

## The fix

Such a text becomes one word that no item has.

## The test

`SpellingsTest.aTextWithNoWordMatchesNothingButLeavesTheVectorItsNeighbours`.

## The cost

None.

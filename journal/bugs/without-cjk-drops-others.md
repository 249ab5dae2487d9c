# without-cjk-drops-others

Status: fixed
Rank: 2

`without` with a Japanese, Korean or Chinese word also dropped items that lack the word.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

ネタバレ left out バレエ教室.

## The cause

Each pair of characters became a clause of its own, and any one sufficed.

## The fix

Overlapping pairs make one clause, which needs them in order, also in a field that allows no phrases.

## The test

`SpellingsTest.anUnwantedWordOfAnUnspacedScriptLeavesOutOnlyTheItemsThatHaveIt`.

## The cost

Several unwanted words need spaces between them. `"match": "any"` still counts each pair as a word, since a sentence without spaces would
otherwise have to occur whole.

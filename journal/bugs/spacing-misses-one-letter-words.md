# spacing-misses-one-letter-words

Status: fixed
Rank: 2

With `match: best`, `tshirt` did not find "t shirt".

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Each part of a word needed two letters.

## The fix

One is enough.

## The test

`MeaningTest.partOfAWordMayBeOneLetter`.

## The cost

Two more variants for each word.

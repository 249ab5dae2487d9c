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

Two more variants for each word. nDCG@10 on WANDS is the same as in 0.5.0, to four places: 0.4548 by default, 0.7678 with `match: best`, and 0.7636 with typos too.

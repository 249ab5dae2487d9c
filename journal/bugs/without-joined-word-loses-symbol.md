# without-joined-word-loses-symbol

Status: fixed
Rank: 2

`without` joined words that have a symbol also left out the items that lack the symbol: `@john_doe` left out `John-Doe`, and `C/C++` left out `CC`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`TypedText.exactly` asked for the joined term, which has no symbol. So did the joined variant of a phrase, and the pairs that stand for three or more joined words.

## The fix

All three also ask for the first or last part with its symbol. `@johndoe`, written as one word, is a variant of its own. Such a word is not stemmed, like any other with a symbol.
The index is unchanged.

## The test

`SpellingsTest`: three tests of symbols on joined words fail without the fix. A fourth checks, for 600 random texts of symbols, joiners and scripts, that each leaves out its own item.

## The cost

Such a word is now a phrase of two or three terms. In a quoted phrase with several of them, an item must write all in parts, or all as one word.

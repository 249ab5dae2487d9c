# phrase-misses-joined-word

Status: fixed
Rank: 2

The phrase `"wifi setup"` missed `Wi-Fi setup`.

## Who found it

It was noted in [words as written](../words-as-written.md).

## How it showed

The words without quotes found it.

## The cause

A joined word's term is at its first part's position, and the next word follows its last part.

## The fix

`PhraseFinder` lets the next word come later if the terms between spell the word, in up to eight parts. Highlights do the same.

## The test

`SpellingsTest.aPhraseFindsAWordThatIsWrittenInJoinedParts`.

## The cost

Where a phrase's words stand near each other but not in a row, a few more terms are looked up.

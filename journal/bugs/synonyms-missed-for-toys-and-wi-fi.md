# synonyms-missed-for-toys-and-wi-fi

Status: fixed
Rank: 2

`toys`, `keys` and `wi-fi` did not find the synonyms of `toy`, `key` and `wifi`.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Entries were sought by the first three letters of the typed word's stem, and only among the plain words of the query.

## The fix

A query is now a lattice of all its forms: words, characters, bare and joined forms, and with `match: best` or `typos` also neighbours typed apart. Entries are filed by their stems, one first letter at a time, or all at once in the four languages whose stemmers change first letters.

## The test

`MeaningTest.everySpellingOfAWordFindsItsSynonyms`, and the random comparison `AgainstBruteForceTest`, whose oracle learned the rule.

## The cost

The first query with a letter stems that letter's entries. It was not timed.

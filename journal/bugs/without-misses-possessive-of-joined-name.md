# without-misses-possessive-of-joined-name

Status: fixed
Rank: 2

`without: @john_doe` did not leave out `@john_doe's video`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The item's joined term is `johndoes`. In an English field its stem met the query's, until [the word kept its symbol](without-joined-word-loses-symbol.md) and so lost its stems.
In a field with no stems it was always missed, as `wi-fi's` was by `wi-fi`.

## The fix

Unwanted joined words have one more variant: the joined term with an s, whose last part also stands there without it. Only a possessive is indexed so, and `@john_does` stays.

## The test

`SpellingsTest.unwantedJoinedWordsAreFoundBeforeAPossessive`.

## The cost

One more short phrase for each such word. The index is unchanged.

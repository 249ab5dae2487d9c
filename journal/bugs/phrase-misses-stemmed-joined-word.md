# phrase-misses-stemmed-joined-word

Status: fixed
Rank: 2

In a field with a language the phrase `"email arrive"` missed `e-mails arrive`, and any phrase missed a word written in more than eight joined parts.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`"emails arrive"` found the item, and `"email arrive"` did not.

## The cause

`PhraseFinder` spelled the query's word from the item's parts letter by letter, by a recursion that needed a limit.

## The fix

`JoinedParts` lets the last part match by its stem. It follows all spellings together, position by position, so it needs no limit.

## The test

`SpellingsTest.aPhraseFindsJoinedPartsWithAnotherEndingAndInAnyNumber`.

## The cost

None.

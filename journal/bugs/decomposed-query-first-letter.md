# decomposed-query-first-letter

Status: fixed
Rank: 2

A query in half-width katakana, or in decomposed Japanese or Korean, was searched as its first character alone.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

ｽﾎﾟｰﾂ found every item that has ス.

## The cause

When composing changes a token's length, Lucene's filter of pairs gives each character the place of the whole token, and the query dropped
what seemed covered.

## The fix

`RunAnalyzer` widens and composes first, forms the pairs in that text, and only then maps the places back. That mends stems and highlights
too.

## The test

`SpellingsTest.aWordInHalfWidthOrDecomposedIsSearchedWhole`.

## The cost

Stems of such text changed, and indexes are built anew at the upgrade.

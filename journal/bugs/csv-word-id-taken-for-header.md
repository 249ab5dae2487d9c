# csv-word-id-taken-for-header

Status: fixed
Rank: 3

A CSV row with a word for an id, after numbered ids, stopped the import if another cell was `id`, such as a language.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Exit 2, "line 2002 is a header".

## The cause

One cell that spelt the id's name was enough, even if that value was common in its column.

## The fix

That rule passes a row whose spelling an earlier item had in the same column.

## The test

`TypedRowsTest.countryOrLanguageIsNoHeader`

## The cost

The row is still refused if it is the first with that value, since nothing tells it from a header.

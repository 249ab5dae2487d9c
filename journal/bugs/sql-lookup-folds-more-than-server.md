# sql-lookup-folds-more-than-server

Status: fixed
Rank: 2

In a database with the `C` locale, a SQL lookup on a `citext` could give `É` the row of `é`.

## Who found it

An independent tester, a model, who read the code and did not run this.

## How it showed

When both were asked for in one batch, and only one had a row.

## The cause

Lookups took every `citext` to ignore all case, and kept what they knew of a column for as long as the connection lived.

## The fix

They ask for the locale, as the connector does, and ask again after a second.

## The test

`SqlLookupTest.citextOfAPlainLocaleTellsAccentedCapitalsApart`.

## The cost

For each busy connection, a query a second for the id and for each column that can hide.

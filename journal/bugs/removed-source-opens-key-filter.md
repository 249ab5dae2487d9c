# removed-source-opens-key-filter

Status: fixed
Rank: 1

Removing a PostgreSQL source made a key's filter on its `citext` column let forbidden items through, for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The folding was forgotten with its source, while the values stayed in lower case.

## The fix

A record of every field that was ever folded outlasts the sources. Filters on such a field match both spellings. That alone would not keep a key's meaning, since the next writer may send `ADULT`. So a key from before the change gets 403.

## The test

`FoldedFieldsTest.foldedValuesAreRememberedAfterTheirSourceHasGone`, which fails without the fix, and `FilterMeaningTest`.

## The cost

Such keys must be made again, and the plan does not name them.

## What remains

A cluster whose source was removed under 0.5.0 has lost the record. Its keys must be made again with both spellings.

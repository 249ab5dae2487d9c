# rollback-of-derived-group-opens-key-filter

Status: fixed
Rank: 1

After the rollback of a removed derived group, a key's negated filter passed every item that was not derived again yet.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. The key found all 100,000 forbidden items.

## The cause

The field had its name again, but no values. The same held for a field that was added again, or whose group was written while it was gone.

## The fix

Before each change of the configuration, a key whose filter negates anything and names a missing field is marked as lost. It gets 403 for good.

## The test

`FilterMeaningTest.fieldThatComesBackRevivesNoFilterThatAMissingValuePasses`, which fails without the fix. The script ends by asking that the key work again. Its copy asks for 403 there, and is otherwise the same.

## The cost

Such a key must be made again after a rollback.

## What remains

A key that is made while a new derived group is still being filled sees the items that have no value yet, as a search's own negated filter does.

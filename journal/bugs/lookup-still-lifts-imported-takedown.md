# lookup-still-lifts-imported-takedown

Status: fixed
Rank: 2

A lookup's `deleted` reply at the stored version lifted an imported takedown.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

The item was served with an empty group.

## The cause

Only a reply with a value was guarded.

## The fix

No removal reveals an item at the stored version. It is a `conflict`, as it is for a streamed takedown.

## The test

`AbsencesTest.nothingAtAnImportsOwnVersionRevealsItsItem`

## What it cost

Nothing.

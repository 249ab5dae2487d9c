# lookup-lifts-ban-of-imported-link

Status: fixed
Rank: 2

A lookup's reply at the stored version replaced an imported link, which lifted the ban.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

The banned creator's item was served.

## The cause

The guard asked only whether the group itself hides.

## The fix

It also covers the fields from which a hiding group is linked or derived.

## The test

`AbsencesTest.nothingAtAnImportsOwnVersionRevealsItsItem`

## What it cost

Nothing.

# withdrawn-link-served-after-pardon

Status: fixed
Rank: 2

A link that a withdrawal had kept for a ban's sake was served after the ban had ended.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

The item showed the vanished row's creator under a newer version.

## The cause

The first fix of [inferred-absence-lifts-ban](inferred-absence-lifts-ban.md) relied on a second withdrawal, which lookups never send. No release had
this bug.

## The fix

What a withdrawal keeps only hides. A record shows the group, and those that follow from it, as empty.

## The test

`RecordBuilderTest.linkThatAWithdrawalKeptForABanIsNotServedAfterIt`

## What it cost

Nothing.

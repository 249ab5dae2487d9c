# item-without-inputs-never-derived

Status: fixed
Rank: 2

An item that was created without a derivation's inputs was never derived; with `required` it was hidden for good. Also found as `restore-skips-derivation-without-input`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The group was never owed, and `status` showed nothing.

## The cause

A derived group became owed only when its inputs differed from before, and absent equals absent.

## The fix

It also becomes owed when its input group gets a value and it has no version yet. It is a rule of the new edition, so logs of 0.3.0 replay as they
did.

## The test

`WriteRulesTest.itemWithoutItsInputsIsDerivedOnce`

## What it cost

One call of the deriver for each such item.

# dropped-bound-needs-no-yes

Status: fixed
Rank: 1

Dropping or moving a bound of `serve` needed no yes, though the manual says that it does.

## Who found it, and how it showed

`StaysHiddenTest`, at its second seed. An embargoed item was visible after a change that had asked for nothing. It was not shown on real processes.

## The cause

`Reveals` compared `Plan.next` with `Plan.target`. For a change that builds no index, those are the same configuration.

## The fix

It compares `Plan.present` with the target.

## The test

That test, and `RevealsTest.droppingABoundOrServingItStaleNeedsAYesAndIsCounted`.

## The cost

A script that drops a bound now needs `--yes`.

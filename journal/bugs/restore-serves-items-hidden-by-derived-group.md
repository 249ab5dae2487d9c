# restore-serves-items-hidden-by-derived-group

Status: fixed
Rank: 2

After a restore, items that a derived group had hidden were served, while `restore` and `status --check` both exited 0.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

About 1,700 of 2,000 such items were served with a pending verdict.

## The cause

A backup leaves derived values out, and a group with `serve_stale` that has no value hides nothing.

## The fix

A restored cluster stays closed until no derived or linked group that can hide has a bulk debt, or a live one older than 5 s.

## The test

`RestoreTest.clusterStaysClosedUntilItsVerdictsAreMadeAgainAlsoAcrossARestart`

## What it cost

A restore lasts until such a model has seen every item. `--open-early` gives that up.

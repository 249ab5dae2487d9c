# switch-drops-stale-verdict

Status: fixed
Rank: 2

A switch of model served an item that only the old model had hidden.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`NextValues` left out every item whose served cell was owed. With `serve_stale` that cell still has a value, which decides.

## The fix

Such an item counts as one that would lose its value.

## The test

`ModelChangeTest.noSwitchDropsAStaleVerdictUnasked`, which fails without the fix.

## The cost

An item that neither model takes now holds the switch until `--incomplete`.

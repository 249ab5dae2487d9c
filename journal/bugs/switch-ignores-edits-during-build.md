# switch-ignores-edits-during-build

Status: open
Rank: 2

An item that is written while a switch's index is built may lose its derived value. It remains of `switch-passes-live-backlog`.

## Who found it, and how it showed

Its fixer, a model, read it in the code and then showed it on a real node. An upload that only the old model took was pending after the switch.

## The cause

`NextValues` is asked before the build, and not at its end.

## The fix

None yet. `Rebuilds.finishBuild` should ask again. For that, `--incomplete` must be stored with the build, and `config progress` must say what the switch waits for.

## The test

`testbed/open-bugs/fetching/switch-ignores-edits-during-build`, which is expected to fail.

## The cost

None yet.

# switch-ignores-edits-during-build

Status: fixed
Rank: 2

An item that is written while a switch's index is built may lose its derived value. It remains of `switch-passes-live-backlog`.

## Who found it, and how it showed

Its fixer, a model, read it in the code and then showed it on a real node. An upload that only the old model took was pending after the switch.

## The cause

`NextValues` is asked before the build, and not at its end.

## The fix

A built index of a switch asks `NextValues` again, and waits. `--incomplete` is stored in the control group with the index's number, and may also be given during the wait, which `config progress` names. This begins at `upgrade finish`.

An item that is written during that last check, which can take 3 s, is pending like one that is written just after the switch.

## The test

`RebuildsTest`, which fails without the wait. It stands in for the condition, which only the case on a real node has shown.

## The cost

A switch ends up to 3 s later, and waits while the new model has a backlog.

# complete-children-drop-block-of-same-version

Status: fixed
Rank: 2

A complete line dropped a block of its own version, in one order only.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. The block was answered `superseded`, and its item was served.

## The cause

A stored child at the floor stayed, but a new one had to be above it.

## The fix

A list's header says which children apply at its very floor. A client's complete line admits them, and a deleted item's floor does not.

## The test

`ChildRulesTest.linesOfOneVersionLeaveTheSameInAnyOrderAndTheStreamWins`.

## The cost

Two live complete lines of one version leave the children of both. A floor that 0.5.0 set stays closed.

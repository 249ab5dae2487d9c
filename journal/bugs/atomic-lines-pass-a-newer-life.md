# atomic-lines-pass-a-newer-life

Status: open
Rank: 2

An atomic write that begins two lives of a deleted id gives the first one's approval to the second.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

By reading, it is that of `newer-life-overtakes-throttled-lines`, through `AtomicLines.order`.

## The fix

None has been tried.

## The test

`testbed/open-bugs/core/atomic-lines-pass-a-newer-life`, which is expected to fail.

## The cost

None yet.

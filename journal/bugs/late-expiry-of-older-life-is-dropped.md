# late-expiry-of-older-life-is-dropped

Status: open
Rank: 2

An older life's embargo or expiry binds the id's next item only if it arrives first.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

The fix of `old-export-fills-and-hides-new-life` answers such a line `superseded`, though the manual promises any order.

## The fix

None has been tried.

## The test

`testbed/open-bugs/core/late-expiry-of-older-life-is-dropped`, which is expected to fail.

## The cost

None yet.

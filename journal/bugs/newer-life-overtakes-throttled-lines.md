# newer-life-overtakes-throttled-lines

Status: open
Rank: 2

A hidden item of a newer life passes its request's throttled lines, and is then served with the old item's approval.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

By reading, `Overtaking.creates` does not take a newer life for a creation. A resent line that names no life then lands on the new item.

## The fix

None has been tried.

## The test

`testbed/open-bugs/core/newer-life-overtakes-throttled-lines`, which is expected to fail.

## The cost

None yet.

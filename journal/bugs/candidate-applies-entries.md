# candidate-applies-entries

Status: fixed
Rank: 3

A replica that stood for election while a peer asked for a copy applied entries as a candidate, which stops a node that runs with assertions.

## Who found it, and how it showed

The simulator, in `simulate --nodes 3 --seed 8` at `fddf0a0a`. Release 0.4.0 has the same code.

## The fix

It becomes a follower in the same term first.

## The test

Only that seed, which later changes will move. No test forces the order.

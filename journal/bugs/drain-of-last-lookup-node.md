# drain-of-last-lookup-node

Status: fixed
Rank: 2

The last node that made lookups could be drained, and announced items then stayed hidden.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A cluster with a lookup and no connector called that node safe to stop.

## The cause

A drain asked for another node with the `source` role only if this one ran a connector.

## The fix

It asks for one whenever the configuration has a source, a lookup or a derivation.

## The test

`HealingTest.theLastNodeThatFetchesValuesCannotBeDrained`, which failed without the fix.

## The cost

None.

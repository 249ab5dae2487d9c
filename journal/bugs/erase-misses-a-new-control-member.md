# erase-misses-a-new-control-member

Status: fixed
Rank: 1

Erased words stayed on a node that joined the control group during a round.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. The new member's store had the creator's name when the command succeeded.

## The cause

The node had ended its work while it had no seat. It looked for new stores only among staging's.

## The fix

A node is unclean while it has a store of the control group that it has not purged since it opened it.

## The test

`ErasureAtANewSeatTest`.

## The cost

A new member purges its small store once.

# repair-asks-one-donor

Status: fixed
Rank: 1

A replica with a damaged store asked only the peer that it had heard last for a copy, so a cluster with every node up could stay down for good.

## Who found it

The simulator, with `--scenario random --nodes 5 --seed 801309` on release 0.3.0.

## How it showed

All 56 attempts to copy the control store asked one node, which was behind and kept standing for election. The two that could have helped were silent.

## The cause

`StoreTrouble` preferred the peer that it had heard to its rotation, and a candidate is heard all the time.

## The fix

Each round asks every voter and every peer that was heard, once. Release 0.3.0, with no change but that every other attempt takes the next voter,
passes that seed.

## The test

`BadStoreTest.repairTurnsFromAPeerThatIsHeardButCannotHelpToOneThatIsSilent`. `SimulationTest` also keeps the seed, although today's code gives it
another run.

## The cost

None.

## What did not work

The first diagnosis, in [the promise check](../promise-check.md), was that only the node which was behind could have given a copy, and that nothing
but `vouch` could end the wait.

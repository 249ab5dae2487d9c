# witness-awaited-but-never-asked

Status: fixed
Rank: 3

A node that rebooted in the middle of a move waited for a running learner that it never asked, so `status` told the operator to start a node that was up.

## Who found it

The simulator, with `--nodes 5 --seed 250` at commit `216a4b8`. A model traced it later.

## How it showed

One of three control members was gone for good. The rebooted one named that node and a live one as awaited. The simulated operator vouches only when every
awaited node is gone, so the control group never had a leader again. It was not run on real processes.

## The cause

A rebooted node takes the latest members that any witness knows, but showed its stamp only to its own members and to nodes that called it. A learner that
has no copy yet calls nobody.

## The fix

The stamp also goes to every node that is awaited. With only that change, the seed passes at its commit.

## The test

`DiskCheckTest.rebootedNodeAsksALearnerThatOnlyAWitnessKnowsOf`

## The cost

None.

## Wrong guesses

The failure said that a node lacked the newest map, but nothing was wrong with the maps. Later code passed the seed only because the seed did something else.

# second-index-exhausts-heap

Status: fixed
Rank: 1

A change of configuration ran a well-filled node out of heap, and again after a restart.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A node of 256 MB, short of heap, was given 100 more indexed fields, and died during the build.

## The cause

The build was charged to nothing.

## The fix

A search node takes no more of an index that is being built once its indexes hold 48% of its heap for their items. It says so, and
`Rebuilds` gives the build up with the node's name.

## The test

`PlantedDamageTest.aSecondIndexForWhichANodeHasNoHeapIsGivenUp`.

## The cost

A node whose index holds over 24% of its heap can no longer build another of the same size, which sometimes worked. Past 48%, takedowns of
unknown items are refused, so the limit was not set higher.

# tried-old-copy-condemns-true-disk

Status: fixed
Rank: 2

An old copy that only waited for its witnesses made them condemn the true disk, whose log was then deleted.

## Who found it

An independent tester, a model that wrote none of the code, by reading. It was then reproduced in the simulator.

## How it showed

With one peer lost and the other behind, an operator who saw the wait and put the true disk back lost the last log that held the writes.

## The cause

A witness fsyncs the tenure of each start, and cannot know whether that start will pass. It condemned any disk with a lower one.

## The fix

A witness condemns by tenure only if it saw the disk pass under a later one. Otherwise it answers with the tenure that it knows. The node then drops
its proof, takes a higher tenure and waits for all its witnesses, among which is one that knows if the other copy ran.

## The test

`LastCopyTest.oldCopyThatOnlyWaitedDoesNotCondemnTheTrueDisk`. `DiskProofTest` still shows that a folder whose copy has run elsewhere is refused.

## The cost

New fields in the stamp and the verdict.

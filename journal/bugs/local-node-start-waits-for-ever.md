# local-node-start-waits-for-ever

Status: fixed
Rank: 2

Starting a local node waited for ever if its JVM ran below a wrapper that does not `exec`, or under another name than `java`.

## Who found it

An independent tester, a model that wrote none of the code, by reading. A test confirmed it for the wrapper. No release has it.

## How it showed

The node ran, and the call that started it never returned.

## The cause

It waited for the very process that it had started to be a program named `java`.

## The fix

It looks among that process and its descendants, also for the program that runs its own JVM. Signals then go to the JVM, and not to its wrapper.

## The test

`NodeProcessTest.startReturnsOnceItsWrappersHaveGivenWayToTheJvm`.

## The cost

None.

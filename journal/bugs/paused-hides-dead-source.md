# paused-hides-dead-source

Status: fixed
Rank: 2

A paused source that had since stopped still said "live changes go on", and never showed the reason.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`status` named only the pause, while a new takedown was not served.

## The cause

A pause outranks a problem, and nothing left that state when the session ended.

## The fix

A session that ends leaves its state, so the reason shows. The pause shows again with the next session.

## The test

`PostgresUpkeepTest.pausedSourceThatHasStoppedSaysWhy`.

## The cost

None.

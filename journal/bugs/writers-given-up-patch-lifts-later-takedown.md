# writers-given-up-patch-lifts-later-takedown

Status: fixed
Rank: 1

A patch that a Java writer had given up landed after that writer's later takedown, and lifted it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with two of three nodes paused for longer than `retryFor`.

## The cause

The writer went on after a batch without a final answer. A woken gateway forwarded the old copy, and a shard takes a writer's seqs in any order.

## The fix

The client begins a new round of seqs after it gives a change up, and from level 4 a shard raises that writer's floor to the round of each seq that it sees. It needs no new field, so a node of 0.5.0 takes the same lines.

Resending the given-up patch before the later one was weighed. It would make a pardon certain that the caller was told had perhaps failed.
A later change without a seq, such as a delete, ends no round. `FreshetClient.write` keeps the order only while one thread calls it, since each concurrent call has a name of its own.

## The test

`ResendsTest.aPatchThatItsWriterGaveUpCannotFollowOneOfItsNextRound` and `ChangeWriterTest.aChangeThatWasGivenUpEndsItsRoundOfSeqs`.

## The cost

Ten more bytes in each such line.

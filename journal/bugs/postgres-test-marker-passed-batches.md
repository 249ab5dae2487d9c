# postgres-test-marker-passed-batches

Status: fixed
Rank: 3

On a busy machine `PostgresWithdrawalTest.veryLargeReloadOfTakedownsLiftsNone` could count a transaction's changes while some of its batches were still on their way.

## Who found it

CI, which found 17,001 of 25,001 changes applied.

## The cause

The test's fixture was wrong, and the product was not. `PostgresFixture.catchUp` inserted a marker, and took its arrival as proof that every earlier commit had
arrived. But `Sink` keeps up to six batches of 4,000 in flight, and orders only those that share an item. The marker had passed two. No promise orders different items.

The other suspicion was that the changes were lost. To decide, the batch with id 20000 was held back for 8 s. The test then failed with 21,001, and passed
with all 25,001 once it waited for the slot. The slot did not move past the held batch, so a crash at that moment loses nothing.

## The fix

`catchUp` also waits until the slot has passed the position before the marker, which the connector confirms only when every earlier batch is durable.
That wait no longer accepts the temporary slot that runs ahead of a large transaction. All assertions are the same.

Reading the other tests showed two more races, which were never seen to fail. `withSilentStandby` slept for 500 ms where it now waits for the checkpointer,
and one test iterated over `Rig.applied` while the connector could add to it.

## The test

`PostgresStreamTest.batchThatALaterOnePassesHoldsTheSlotBack` holds one batch back and lets the marker pass it. It fails with the old `catchUp`.

## The cost

Up to a second for each `catchUp`.

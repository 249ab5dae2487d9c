# known-stalled-first-load-serves-takedown

Status: fixed
Rank: 1

Without `connect`, ten quiet seconds let the owner's items go on.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

`FirstRead` had a branch that ended the wait without a proof.

## The fix

That branch is gone. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.silentTopicIsNamedUntilEachPartitionShowsTheEnd`.

## The cost

Without `connect`, an empty table or partition needs `sources resume`.

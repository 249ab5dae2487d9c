# aged-owner-topic-serves-a-fraction

Status: fixed
Rank: 1

A new cluster on a topic of Debezium's that retention had cut served 2 of 1,000 items, and called itself healthy.

## Who found it, and how it showed

A model that wrote none of the code, with a script against real Debezium.

## The cause

Only a group that can hide needed a proof that its first read was whole.

## The fix

A source with `database` is named until it was compared with its table, and the comparison writes the missing rows. Any other is named if its topic has lost its first events, or its connector copies no rows. See [the comparison](../comparison-with-the-database.md).

## The test

`ComparisonTest.topicsThatHaveLostTheirSnapshotsAreFilledFromTheTables` and `uncheckedOwnerOnSuchATopicIsNamed`.

## The cost

Each new source reads its table twice. Without `database`, a table that was added to a running connector still looks like one that was empty.

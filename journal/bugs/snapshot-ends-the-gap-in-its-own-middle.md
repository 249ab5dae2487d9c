# snapshot-ends-the-gap-in-its-own-middle

Status: fixed
Rank: 2

A snapshot ended the gap that an unclean election had torn into its own rows.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The oldest offsets were taken to rule out every loss, and rule out only retention.

## The fix

A cut log and a bad checksum mark their gaps. A snapshot that began before such a gap counts only with a yes. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaReloadTest.snapshotEndsNoGapThatLiesAmidItsOwnRows`.
A copy of the finder's script runs `accept-gap` for the first read, since it looks at items amid the snapshot.

## The cost

None.

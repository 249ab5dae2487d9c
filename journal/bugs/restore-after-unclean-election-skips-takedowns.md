# restore-after-unclean-election-skips-takedowns

Status: fixed
Rank: 2

A restore skipped events if its partition had been cut and had grown again since the backup.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The checkpoint dropped each offset's leader epoch.

## The fix

It keeps the epoch, so the consumer finds the cut and a gap opens. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaTest`, which reads the stored `leaderEpoch`.
A copy of the finder's script restores with `--open-early`, since the restore now waits for the gap.

## The cost

None. A backup of 0.5.0 has no epochs.

# restore-uses-stale-kafka-checkpoint

Status: fixed
Rank: 1

A backup across a change of a Kafka source's group restored with the old offsets, and the new group's events were lost.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The restored source started at the topic's end and was `running`, with none of 100 sampled takedowns.

## The cause

The checkpoints were copied once, before the loop of tries, so a run that began again paired old checkpoints with new rows. And a saved checkpoint
lost the name of the group that it belonged to.

## The fix

The state is copied inside each try, and the try counts only if the configuration was the same before it. Offsets of another group than the source's
present one are left out of a backup, so the restored source reads its topic from the start.

## The test

`OffsetsTest.backupHasNoOffsetOfEventsThatWentToAnotherGroup`

## What it cost

A run that begins again copies the letters again.

# rederive-resume-skips-items

Status: fixed
Rank: 1

A restart during a new derivation skipped a random part of the shard, for good and in silence.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

About 27,600 of 60,000 items got the group, and `status` was healthy.

## Cause

The pass stored its place as text. A parent's id is no text, so it came back as another id, with another hash.

## Fix

The place is stored in hex, under a new key. So every pass that 0.3.0 ran, finished or not, runs once more, whole. That
also derives the items that 0.3.0 stored without their inputs.

## Test

`ResolverLimitsTest.passResumesAtAPlaceThatIsNoText` and `passThatAnEarlierReleaseFinishedRunsOnceMore`.

## Cost

After the upgrade each shard is scanned once for each derived group. Only items without the present model's value are
derived.

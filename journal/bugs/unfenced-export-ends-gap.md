# unfenced-export-ends-gap

Status: fixed
Rank: 2

A copied old export ended a gap, and with `--yes` withdrew later live writes.

## Who found it, and how it showed

A model that wrote none of the code, in release 0.5.0. No script of it was kept.

## The cause

Without a fence, a file's time stood for the time of the export.

## The fix

Such an import ends no gap, and withdraws other writers' values only if `--version` orders them. See [the rule](../doubts-and-proofs.md).

## The test

`StaleRepliesTest.completeImportBringsTheLostTakedownsAndOpensTheCluster`, `CompleteImportTest.withdrawsWhatItLacksAndAsksAboutOtherWritersValues`.

## The cost

Both need `--fence` now. So does an import whose files are older than another import's job, if it would withdraw anything.
A copy with a new time is, byte for byte, a fresh export that lacks those rows. Bulk writes that report no job leave no time to compare with.

# older-imports-marks-keep-deleted-item

Status: fixed
Rank: 2

A complete import ended a gap and kept a deleted item, because an older export had marked it.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

A mark counted from when it applied.

## The fix

It counts from its import's fence. Two fences may be equal, and the older export's rows may apply, so an import also ends no gap that such an export precedes. See [the rule](../doubts-and-proofs.md#imports).

## The test

`CompleteImportTest.overlappingImportsCountInTheOrderOfTheirExports`, and `StaleRepliesTest.completeImportBringsTheLostTakedownsAndOpensTheCluster`.

## The cost

A new kind of log record, from level 4 on. After such an overlap the gap needs another export.

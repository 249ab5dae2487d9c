# complete-import-loses-tie-and-ends-gap

Status: fixed
Rank: 2

A complete import's takedown lost a tie with the stream, and the gap ended all the same.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The lost change had kept its version, and the stream wins a tie.

## The fix

While its group has a gap, a fenced row wins a tie with a value from before the fence. See [the rule](../doubts-and-proofs.md#imports).

## The test

`StaleRepliesTest.completeImportBringsTheLostTakedownsAndOpensTheCluster`.

## The cost

A second write for each row that ties, during a gap.

# earlier-sweep-beats-later-fenced-takedown

Status: fixed
Rank: 2

An earlier complete import's sweep made a later export's takedown lose.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

A withdrawal counted from when it applied, and the rows from their fence.

## The fix

It counts from its import's fence. See [the rule](../doubts-and-proofs.md#imports).

## The test

`CompleteImportTest.overlappingImportsCountInTheOrderOfTheirExports`.

## The cost

A new kind of log record, from level 4 on.

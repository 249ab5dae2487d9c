# late-older-export-revives-swept-item

Status: fixed
Rank: 2

A retried older export brought back what a newer complete import had withdrawn.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

The withdrawal did not hold the version at which the row was absent.

## The fix

It holds the one just below `--version`, so that a mended export of the same version still applies. See [the rule](../doubts-and-proofs.md#imports).

## The test

`CompleteImportTest.overlappingImportsCountInTheOrderOfTheirExports`.

## The cost

None.

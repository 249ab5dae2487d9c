# known-new-table-of-takedowns-is-not-awaited

Status: fixed
Rank: 2

Written and imported items were served before a table of takedowns had been read.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Only child tables had a gap during their first read.

## The fix

Every group that can hide has one, from the map in which its configuration first appears. In a cluster that serves items, `config apply` asks first (`NewReads`). See [the rule](../doubts-and-proofs.md).

## The test

`EmptyTakedownsTest`, `FirstReadTest.noItemIsServedBeforeItsBanOrItsBlock`.

## The cost

Searches answer 503 from the first item until the read ends. A script that adds such a source needs `--yes` or `on_gap`.

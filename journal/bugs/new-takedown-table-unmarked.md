# new-takedown-table-unmarked

Status: fixed
Rank: 2

For some seconds after a table was added to a source, replies did not name it.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The source's last proof of being current counted for its new mapping.

## The fix

`config apply` opens a gap before it stores the change: a first read for a group that can hide, and `CATCHING_UP` for any other new table, field or server. See [the rule](../doubts-and-proofs.md).

## The test

`FirstReadTest.noItemIsServedBeforeItsBanOrItsBlock`.

## The cost

Each connector reads the gaps once a second.

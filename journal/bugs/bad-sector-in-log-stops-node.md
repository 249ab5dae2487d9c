# bad-sector-in-log-stops-node

Status: fixed
Rank: 1

One unreadable sector in the log kept a node from ever starting, where wrong bytes in the same sector healed.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

Each start ended with `Input/output error`.

## The cause

A segment was read in one call, and its failure ended the start.

## The fix

A segment that cannot be read is read again block by block. An unreadable block counts as damage, also at the log's end, where zeros would pass for a
torn write. The rest still tells whether the node holds an only copy. A file that cannot be opened at all is no damage, and still ends the start.

## The test

`BadDiskTest.nodeWithAnUnreadableEndOfItsLogRejoinsByItself` and `unreadableEndOfAnOnlyCopyIsNoTornWrite`.

## The cost

None.

# complete-import-misses-recreated-item

Status: open
Rank: 2

A complete import ends the gap, though the item whose creation was lost stays deleted.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank: 2 (a living item stays missing, and only a count in the import's report shows it). Nearest kind: 4 (and 2).

- **Promise.** GP5 and B4: a complete reload makes up for a gap. I1: exit 0 means that every row is stored or lost to a newer value. D4 makes such a row of a connector a dead letter. W8 does say that only a creation reuses an id.
- **Trigger.** A plain owner's topic without lives. `a` is deleted at version 2. Its `create` at version 3 expires unread, which opens a gap. The operator runs `import --complete --fence`, with `a` at version 3. The control loses a new id's creation.
- **Expected and got.** The item should be served, or something should ask about it. The import prints "1 deleted" and "The group's gap has ended", and exits with 0. `a` is 404, unmarked, with no letter, and the cluster is healthy.
- **Runs.** It showed in 2 of 2 runs with the trigger, and in 0 of 1 without.
- **Cause (read).** `ImportCommand` lets any outcome but `invalid` go on to the sweep, and `ImportSweep.endGaps` does not know of rows that a tombstone refused.
- **Elsewhere (read).** `LookupReload.cellsOf` never asks about a deleted id of the owner, and the import that its doubt demands cannot add it.
- **A fix to try.** While a gap is open, a complete import's owner row above its tombstone becomes a refused row's letter, for `replay --as-new`. At the least, list such ids and exit with 1.

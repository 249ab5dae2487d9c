# stopped-merge-forgets-own-spelling

Status: fixed
Rank: 2

If a merge of PostgreSQL sources stopped one with the question about spelling, and a change of its tables then respelled its own groups, it ran on unasked, and takedowns were lost.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. An item that was taken down as `AbC` was served as `abc`, with a healthy status.

## The cause

It came with the fix of [merged-source-respells-ids](merged-source-respells-ids.md). A record that asks overwrote the source's own, and named only the groups that have the reported spelling. The source's own groups were then in no record.

A split had the same mistake: a source that gave a group up dropped it from its record. If it connected before the group's new source did, that one respelled the group unasked.

## The fix

`IdSpelling.Choice.others` keeps the spelling of the groups that a question leaves out, and of those that the source has given up.
Whenever a record is written or backed up, these are taken from the newest record that names them, so a stale one never outranks an answer.

## The test

`PostgresCaselessIdTest.sourceThatAMergeHasStoppedKeepsItsOwnSpelling` and `groupThatItsSourceGaveUpIsHeldToItsSpelling`.
The case's control was wrong: a source with one table keeps its spelling, so altering it first asks nothing. It passed with the `ALTER` left out.

## The cost

The record has a further field. A split that respells a group always stops its new source until the operator agrees.

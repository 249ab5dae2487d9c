# undated-export-ends-gap

Status: fixed
Rank: 2

An `import --complete` without a fence counts as exported when the command starts, so an older file ends a gap whose takedowns it lacks.

## Who found it, and how it showed

A model that wrote none of the code, by reading.

## The cause

Nothing but a fence says when a file was exported.

## The fix

An export counts as the oldest that its fence or its files say. The command sends the files' age, since the cluster has another clock.

Ending no gap without a fence would be safer still, but would refuse a sound file that an operator has just exported, and `import --complete` is the documented way to end a gap.
What remains is an old export that was copied after the gap was noticed, so that it has a new time, and is imported as complete with no fence. Nothing in it differs from a sound file: it is the operator's statement, like accepting the gap.

## The test

`StaleRepliesTest.completeImportBringsTheLostTakedownsAndOpensTheCluster`.

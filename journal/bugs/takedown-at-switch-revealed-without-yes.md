# takedown-at-switch-revealed-without-yes

Status: fixed
Rank: 3

A takedown that is acknowledged just before the switch of a change that removes its `hide_when` is served after the switch, though nobody said yes.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A script searched for the moment: under edits it met it at the 7th trial in both runs, and on an idle cluster once in 68 trials.

## The cause

`Rebuilds` switched once the second index held the cut. Rows past the cut, and those written before the shard applied the switch, had not been
through the check in `IndexLinks.build`, which ended with the build.

## What was tried

A shard counted as ready only once the check had passed every row that its assembler had heard of, and not just the cut. The case still
showed the bug, at its 9th trial, so the change was dropped. Writes go on from the last answer of an assembler until the shard's log holds the switch,
and a fence taken before the switch would leave the same gap.

A sealed configuration was designed and not built. Under it, shards would have refused such takedowns for up to 2 s before the switch. That needed a new edition,
and delayed takedowns, only to spare an operator one flag.

## The fix

A change that loosens a rule always needs a yes, whatever the count. `Reveals.needsYes` compares two configurations and reads no row, so no write can race it.
The check during the build is deleted, and so are the exceptions that kept the renaming of a group free of a yes. The count remains, as advice.

A build that 0.4.0 began without a yes, and that is unfinished at the upgrade, is given up with that reason.

## The test

`RebuildTest.revealingHiddenItemsNeedsAYesAndARollbackHidesThemAgain` asks for such a change while nothing is hidden. `RevealsTest` lists each way to loosen a rule.

## The cost

Scripts that remove or rename such a group need `--yes`.

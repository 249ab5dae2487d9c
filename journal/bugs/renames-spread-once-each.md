# renames-spread-once-each

Status: fixed
Rank: 3

A backlog of changes to the same parents was spread once for each change, so it was served far later than its items needed.

## Who found it

A timing of every way in, for 0.7.0.

## How it showed

5,000 parents of 20 items each were renamed flat out for 6 s. All 260,000 changes were acknowledged, and the last one's token was served 93 s later.

## The cause

A lap carries its parent's newest value, so it covers that parent's later changes too. But only 256 parents are open at a time, and the spreader forgot how far one had come when it closed it.
Each later change in the list began another lap, and often two, since live parents are also opened ahead of their turn.

## What was done

The spreader remembers how far up to 32,768 closed parents have spread. In the same trial, 200,000 changes were served 7 s after the last.

## The test

`LinkedGroupsTest.aBacklogOfRenamesCostsALapForEachParentAndNotForEachChange` takes 0.35 s of simulated time, and 1.0 s without the fix.

## What remains

A backlog of many *different* parents still takes as long as their items do, and `status` shows it. Throttling live changes of parents would bound that.
But a table's connector would then hold all its other changes back behind one large `UPDATE` of parents, so it was not built.

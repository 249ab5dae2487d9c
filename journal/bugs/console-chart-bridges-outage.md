# console-chart-bridges-outage

Status: fixed
Rank: 2

The console drew a healthy line through an outage, and said "Healthy" while searches took seconds.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, froze two nodes of three for 20 s. One stroke far below the 5 s mark spanned that time, and the worst delay was given as exact.

## The cause

The page left out the samples that it could not take, and joined the rest. It measured nothing about searches.

## The fix

The cluster [keeps the history](../console-history.md), in periods that follow the time of day. A period that is missing or partial is shaded, breaks the line, and puts "at least" before the worst delay.

The same tester's smaller faults are mended too. A new control leader names the nodes that it has not heard, in place of every copy. `explain` no longer gives a delete's time for another group.
The page Item names dead letters and late sources, and the page Search takes a space after a colon and advises on a repeated key.

## The test

`ConsoleHistoryTest`, `HistoryTest`, `HealingTest.aNewControlLeaderNamesTheNodeThatItMissesAndNoCopyOfAnother`, and new cases in `ConsoleTest`.

## The cost

Ten timer events a second on each node, and about 2 MB of heap on each member of the control group.

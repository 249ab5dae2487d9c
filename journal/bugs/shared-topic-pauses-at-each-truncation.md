# shared-topic-pauses-at-each-truncation

Status: fixed
Rank: 3

If tables shared a topic, each truncation of one paused the source again about an idle other, even one that was known to be another table.

## Who found it, and how it showed

A model, by reading. A test and then real processes showed it, with events that a script wrote.

## The cause

[The question](truncation-spares-renamed-table.md) compares the idle table with the truncated one's first event that a cell still remembers. Each reload overwrites those, and nothing kept the answer.
A question that comes every night invites a `resume`, which withdraws the other table's rows.

## The fix

The control group keeps, for each group and truncated table, the last truncation's place and the other tables that it examined. One that has been idle since pauses the source no more, and is only [named in a letter](examined-table-renamed-keeps-truncated-rows.md).
The record is written after the letters, and a letter that is still open outlasts later truncations.

## The test

`KafkaTruncationTest.idleTablePausesTheSourceOnce` and `tableThatWasWrittenBesideTheTruncatedOneNeverPausesTheSource`.

## The cost

One small record for each truncated table. Backups do not hold it, so a restored cluster may ask once more.

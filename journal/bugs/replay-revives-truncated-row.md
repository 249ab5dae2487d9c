# replay-revives-truncated-row

Status: fixed
Rank: 2

Replaying the dead letter of an insert, after its table was truncated, served the row for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

A truncation marked only the cells that had a value.

## The fix

It marks the cells that owe an event too, and drops the table's earlier letters that no cell stands for. In a group that can hide, the debt and the letter stay, and the replayed value is
withdrawn at once, which keeps a takedown. `discard --all` no longer removes a truncation or a nameless delete that is under way.

## The test

`EventsTest.noLetterBringsBackATruncatedRow` and `discardOfAllLettersSparesATruncationThatIsUnderWay`, and `PlacesTest.truncationLeavesADebtThatMayBeATakedownToItsLetter`.

## The cost

A truncation reads its source's dead letters once. In a group that can hide, a letter that names no item is kept, as it may be a takedown, and its replay is not overtaken.

# truncate-lifts-owed-takedown

Status: fixed
Rank: 1

`TRUNCATE` lifted a takedown that was a dead letter, with no pause.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The item was served with an empty group, and the source said `running`.

## The cause

The sweep asked whether the stored value hides, which was the older "ok". Its withdrawal then cleared the debt.

## The fix

The sweep counts an owed cell of a group that can hide as a takedown: it leaves it, and pauses. A row that is read for such a debt and is missing no
longer settles it. In the rules, no withdrawal ends a dead letter's hold on such a group.

## The test

`PostgresWithdrawalTest.truncationLiftsNoTakedownThatIsADeadLetter`, `AbsencesTest.withdrawalEndsNoHoldOnAGroupThatCanHide`

## What it cost

An item whose harmless verdict was owed at a truncation stays hidden until its row is back or the source is resumed.

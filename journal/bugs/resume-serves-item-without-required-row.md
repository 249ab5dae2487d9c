# resume-serves-item-without-required-row

Status: fixed
Rank: 1

After `TRUNCATE` and `sources resume`, a rejected item was served with no `required` row.

## Who found it

A second independent tester, a model, who tried the first fixes of the write rules.

## How it showed

The rejected item was served with an empty review, and the approved one was hidden.

## The cause

The approved sweep still sent an empty value, and no removal.

## The fix

It sends a removal that also ends a ban.

## The test

`AbsencesTest.operatorsPardonLeavesNoRow`, `PostgresWithdrawalTest.truncationLiftsNoTakedownThatIsADeadLetter`

## What it cost

Nothing.

# complete-with-wrong-ids-withdraws-all-unasked

Status: fixed
Rank: 2

A file with misspelt ids withdrew its whole group without a question.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

The rows that the import had just added counted as kept.

## The fix

The command counts the group before it sends a row. The sweep also estimates how many kept and missing values are of items that exist, which catches the next night's file too. See [the rule](../doubts-and-proofs.md).

## The test

`CompleteImportTest.withdrawsWhatItLacksAndAsksAboutOtherWritersValues`.

## The cost

One more pass over the group's marks, unless `--yes` is given. A resumed import has no such count, and asks if it lacks a third. A snapshot of Debezium's is judged as before.

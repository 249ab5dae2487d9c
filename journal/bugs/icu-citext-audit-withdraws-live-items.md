# icu-citext-audit-withdraws-live-items

Status: fixed
Rank: 2

In an ICU database, the audit withdrew a live item whose `citext` id had an `İ`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`izmir` was served for some seconds and then never again.

## The cause

Rows were sought by their folded ids, and ICU does not hold `İ` equal to `i`.

## The fix

A folded id that finds no row is tried again with each `i` and `σ` as the capitals that fold to it. One with more than ten of those letters is sought
in the whole table.

## The test

`PostgresCaselessIdTest.idsThatIcuFoldsOtherwiseAreCopiedOnceAndFoundAgain`.

## The cost

One more query for each such id that has no row.

## What was weighed

Folding as ICU does would rename stored items, and part them from their takedowns.

## What remains

Two rows such as `İzmir` and `izmir`, which ICU tells apart, are still one item where ids are folded.

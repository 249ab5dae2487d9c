# replayed-copy-pays-later-takedowns-debt

Status: fixed
Rank: 1

After a crash of Connect, a replay of dead letters served an older letter and dropped a later takedown.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real PostgreSQL and Debezium.

## The cause

The first letter was stored below the takedown's debt. Its copy was then the event that the cell held, and `LogOrder.versionFor` gave such an event any version that the cell owed.

## The fix

It takes that version only if the row has had no later change in the log. This is a write rule, so it begins at `upgrade finish`.

## The test

`CompressedTransactionTest.replayedCopyPaysNoLaterLettersDebt`

## The cost

None.

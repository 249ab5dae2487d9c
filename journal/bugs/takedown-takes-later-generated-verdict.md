# takedown-takes-later-generated-verdict

Status: fixed
Rank: 2

If a generated `hide_when` column came from a column that is not mapped, a takedown that was soon lifted was staged with the lifted value, so text from under it was served for a moment.

## Who found it

A model, with a tester's random workload on real processes, in 2 of 14 rounds.

## The cause

The log lacks a generated column before PostgreSQL 18, so the row is read. For the sake of savepoints, a later transaction's row could stand for a change if the mapped columns agreed.

## The fix

Such a row no longer stands for a change if it would supply a `hide_when` field and does not hide. The change waits until the log has caught up with the reading.

## The test

`PostgresHotRowTest.takedownDoesNotTakeItsGeneratedVerdictFromALaterRelease`.

## The cost

A change of such a row in a savepoint waits for the next heartbeat, about a second.

## What remains

Two holes were closed later: [mass-ban-takes-later-verdict](mass-ban-takes-later-verdict.md) and [generated-text-from-under-takedown](generated-text-from-under-takedown.md).
In a source of one table, a generated field that decides nothing may still show a later commit's value early, if it comes from a column that is not mapped.

# generated-text-from-under-takedown

Status: fixed
Rank: 2

If a generated field came from a column that is not mapped, an edit took that field from a later row, so text written under another table's takedown was served until the stream reached the takedown.

## Who found it

A tester, a model, on real processes. The bug came with a fix made after 0.3.0, and was in no release.

## How it showed

Searches found the text for 2 to 3 s after a restart, and for 0.9 s behind an ordinary bulk insert.

## The cause

For the sake of savepoints, any later row that agreed with the log could give a generated value. If the inputs are not mapped, every later row agrees.

## The fix

`Sighting.completes` allows that only in a source of one table. Elsewhere the change waits until the log has caught up with the reading, or is owed.

## The test

`PostgresHotRowTest.editDoesNotTakeGeneratedTextFromUnderALaterTakedown`.

## The cost

In a source of several tables, a change of such a row in a savepoint waits for the next heartbeat, about a second.
Past 4 MB of them the groups are pending until they are read again, as in 0.3.0.

## What was weighed

Asking whether any group has `hide_when` is not enough: a delete in the owner's table hides the item too.

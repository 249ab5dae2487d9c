# mass-ban-takes-later-verdict

Status: fixed
Rank: 2

A takedown of many items by a generated column was staged with the verdict of its later release, so text from under it was served for a moment.

## Who found it

A tester, a model, on real processes, with 40,000 takedowns in one `UPDATE`. The bug came with a fix made after 0.3.0, and was in no release.

## The cause

Past 4 MB of waiting changes, `HotItems` completed the oldest from the row it had read, without the guard of
[takedown-takes-later-generated-verdict](takedown-takes-later-generated-verdict.md). That fix had left this on purpose, to keep a large update in a savepoint served.

## The fix

Such changes go on as they are, and the group is owed.

## The test

`PostgresHotRowTest.takedownThatOutgrowsItsWaitDoesNotTakeALaterVerdict`.

## The cost

A large update in a savepoint, of a table with a generated verdict, leaves its groups pending until they are read again, as in 0.3.0.

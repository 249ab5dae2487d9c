# insert-without-key-is-skipped

Status: fixed
Rank: 3

An `INSERT` under a deleted id, made between two steps of a key's migration, became a dead letter.

## Who found it

An independent tester, a model, who read the code and did not run this.

## How it showed

The item stayed deleted until its letter was replayed.

## The cause

Inherited changes were skipped while their table's replica identity lacked the id, although an insert has its whole row.

## The fix

An insert counts whatever the identity. With it, an inherited `TRUNCATE` now takes ordinals, so that the changes after it cannot fall below their own
earlier versions; that was read, and has no test.

## The test

`PostgresUpkeepTest.insertWhileTheTableHasNoKeyStillCreatesItsItem`.

## The cost

None.

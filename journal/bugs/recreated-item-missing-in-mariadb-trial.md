# recreated-item-missing-in-mariadb-trial

Status: fixed
Rank: 1

Through Debezium on MariaDB, a row that is deleted and inserted again within one second can stay missing, unmarked.

## Who found it, and how it showed

`DebeziumRandomMySqlTest`, with seed 1, in three of about six runs of nearly the same code, with lives and without. Once the row was the owner's, and twice another table's, once a verdict's too.

## The cause

The insert was half of an update of another row's key. Both halves have one position and row number, so where they shared a partition, `SentBefore` marked the insert as a copy of the delete.
A copy loses if its row has had a change in the same second. That mark came with the fix of [batch-upsert-closes-searches](batch-upsert-closes-searches.md), so no release had it.

The first topics were not kept. Two further runs each lost a child in the same pattern, and the cause was then read in the code and forced in a test.

## The fix

Within one row's number, a delete comes before an insert.

## The test

`DebeziumKeysTest.rowTakesAKeyThatWasFreedInTheSameSecond`. `DebeziumRandomMySqlTest` no longer excuses a missing row.

## The cost

None.

# key-update-revives-row-of-later-versioned-table

Status: fixed
Rank: 2

If the first update of a versioned table of MariaDB's changed a key, the old key's item was served for good.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real Debezium. The table was created while Debezium streamed, and its topic had one partition.

## The cause

`HistoryRows` knows a history row by the event before it. Here that was the insert under the new key, and the old row was in the delete before that.

## The fix

It looks past that insert, and past a tombstone, by reading the topic.

## The test

`DebeziumKeysTest.historyRowOfAChangedKeyBringsNoItemBack`, also with a restart between.

## The cost

Up to two small fetches for an insert with two times that follows a key's update in its transaction.

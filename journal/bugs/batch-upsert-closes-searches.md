# batch-upsert-closes-searches

Status: fixed
Rank: 1

One statement of MySQL or MariaDB that made the same change to a row twice closed all searches.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real MariaDB and Debezium. An upsert named one row three times.

## The cause

A statement's changes share a position, and `SharedEntry` knew them only by their old and new rows. So a repeat looked like a copy, and was a gap.

## The fix

A listed change now holds its `source.row`, which a copy shares with its original. That begins at `upgrade finish`, and a change that was listed before matches any number.

Real copies of such a statement were a gap too. `SentBefore` marks a change that its partition has come past: by a later position or, with MariaDB, by a later row of the same one.
MySQL's events do not say whether a transaction was compressed. So its copies are still a gap if the statement was its partition's last before a crash of Connect.

## The test

`CompressedTransactionTest.statementThatRepeatsAChangeIsNoGapAndNorAreItsCopies`

## The cost

Up to three bytes for each listed change.

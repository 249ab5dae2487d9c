# changed-id-leaves-old-item-served

Status: fixed
Rank: 1

With the id outside the key and no old rows, an update of the id left the old item served for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

Only `before` was compared, and PostgreSQL sends none by default.

## The fix

`FormerIds` compares each such update with staging. If its id was not its row's, it reads the topic again for the key's former id, and stages a delete and a creation. If the topic has dropped that, a gap closes searches. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumKeysTest.changedIdEndsTheOldItemWithoutAnOldRow`

## The cost

Each batch of such updates waits for staging and reads its rows. A changed id, or an update beside a delete without an id, stops the stream for one reading of the topic. `REPLICA IDENTITY FULL` avoids both.

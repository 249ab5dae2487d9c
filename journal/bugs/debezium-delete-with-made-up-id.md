# debezium-delete-with-made-up-id

Status: fixed
Rank: 1

If the item's id was not the table's key, a Debezium delete removed the id `0`, and the real item stayed served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

The reader trusted the id in an old row that Debezium had filled with defaults.

## The fix

Such a delete waits as a letter while the topic is read again for the last event with its key, which has the true id (`NamelessDeletes`). If the topic
no longer has one, the source is `paused`. A first fix only kept the letter. It passed the script, but left the item served.

## The test

`EventsTest.deleteWithAMadeUpIdFindsItsItemByItsKeyOrPausesTheSource`. The case's script waits for a consumer group that has members, and the
connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

Each batch of such deletes costs a reading of the topics, and waits that long. `REPLICA IDENTITY FULL` avoids it.

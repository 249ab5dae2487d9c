# Places

This is the design of 0.4.0. [The order of a database's log](log-order.md) and [lives](lives.md) have since replaced its rules for rows that are made anew.

A version orders values. It cannot say whether a delete with no version, or a garbled event, came before or after what staging holds. Up to 0.3.0
only a versionless delete had a place, and a replay guessed a version for it. Most of the Kafka bugs in `bugs/` were forms of that gap.

Now each change from Kafka has a *place*: its partition in this life of the topic, and its offset. A cell remembers the places of its last delete,
its last creation and its value, and `staging/rules/Places` decides by them. The stream and a replay send the same placed change, so they cannot differ.

## Why offsets are not enough

Debezium sends copies at new offsets, and an added partition has offsets of its own. With a revision column as the version, a delete has no version either.
So a place also has the database's time and log position, if the event names them.

| Option (weighed; only the last was built) | Trouble |
|---|---|
| The log position in place of the offset | A garbled event and a tombstone have none |
| The reader remembers the highest position of its partition | Transactions interleave, so positions rise only for one row |
| The position alone, beside the offset | A new database starts its log again, and the changes of each reused id would be dropped in silence |
| **Time and position, which must agree** | Chosen. If they disagree, offsets and versions decide as before |

A snapshot's row has no position in its place, since a transaction that was open during the snapshot has lower ones and yet comes later.

## Offsets that are used twice, and tables that share a topic

A broker that loses the end of a partition uses those offsets again, under a new leader epoch. So a place has its record's epoch, and a lower offset in a later epoch orders nothing.

| Option (weighed; only the last was built) | Trouble |
|---|---|
| A new stream after each loss | The events that survived are read again in it, and an old delete strikes a newer item |
| A generation in the bookmark, from the point of divergence | That point is not always known |
| Order by epoch, then by offset | A broker that is restored from a copy has lower epochs, and its deletes would be dropped until they catch up |
| **Epoch and offset, which must agree** | Chosen. It needs no state |

A place also has a hash of its table's name, by which a truncation tells its own rows.

## Rows that are made anew

`staging/rules/NewRows` is the one rule for an event that is newer than the cell though its version is no higher. Staging, the letters and the check of nulls all ask it.
An insert that finds its id's item alive remembers the other groups' versions (`Inheritance`), so the delete that it overtook still ends them. To end them at the insert
was rejected: in a table that is only appended to, every new version is an insert.

## Whose offsets count

The consumer group was both the way to get partitions and the record of progress, and other consumers could change either. The reader now assigns
itself every partition, and an offset counts only if its metadata names this cluster and source. The copy in the control group holds what was staged.

## Work that outlasts a crash

A truncation, and a delete whose item must be looked for, are kept as dead letters under a prefix until the sweep's thread has done them. A gap is a letter
too, and the source is `paused` while one exists. So none needs a store of its own, and all are in backups.

## The cost

A place takes about 17 bytes for each value from Kafka, and about 30 from Debezium. A creation keeps a second one.
A creation is no longer folded with its next update, which adds a call to staging for such a batch.

One run each of `bench-sources --connectors 200000`, on 2 cores of a busy machine, shared with the broker. It measures all the connector's changes together,
among them polls of 16 records in place of 4,000, and exact decimals. Which of them costs most was not traced. PostgreSQL's rates differed by up to 40% either way between
the same two runs, so the figures are rough.

| Kafka's events | 0.3.0 | Now |
|---|---|---|
| engagement | 102,700 a second, 18 µs of CPU each | 66,100, 26 µs |
| catalog | 66,000 a second, 20 µs | 43,300, 39 µs |

# changes-end-first-read-early

Status: fixed
Rank: 1

If an incremental snapshot filled a topic of takedowns, streamed changes ended its first read early. Taken-down items were then served in unmarked replies.

## Who found it, and how it showed

A model, by reading. Two new tests in `KafkaFirstReadTest` then failed, one with `connect` and one without.

## The cause

A change, or an offset that Connect had committed, was taken to prove a snapshot's end. That holds only for snapshots during which Debezium does not stream.
An incremental snapshot was noticed only while one of its rows was among a partition's last four events.

## The fix

**A change proves an end only in a topic that has shown a row of an initial or a blocking snapshot.** Any other topic needs the operator's word, or Connect's.
Connect's offset must have no `incremental_snapshot_collections`, and must have reached the newest events that the topics had when the read began. An older one may be from before the signal.

| Option | Verdict |
|---|---|
| Remember that an incremental row was read | Not built. The snapshot may still be at the owner's table, and then the takedowns' topic has no such row |
| Search every topic for one | Not built. It reads the owner's topic twice |
| Ask for a snapshot's row | Chosen |

Without `connect`, a table that was empty at the first snapshot now needs `sources resume` once. Before, its mark also ended when every partition had a change.

## What the events cannot decide

With `connect`, a connector that skipped its first snapshot and has had no signal yet looks like one whose table was empty. The manual says to add the sources after the snapshot has begun.
The offset's key was read from Debezium 3.7.1's classes. The tests use a stand-in for Connect.

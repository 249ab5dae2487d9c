# snapshot-at-reused-offsets-keeps-searches-closed

Status: open
Rank: 2

After a partition loses a snapshot's end, the next snapshot is ignored and searches stay closed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank: 2 (the documented remedy does not end an outage). Nearest kind: 5. It is a sibling of snapshot-after-unclean-election-keeps-deleted-row, in other code.

- **Promise.** GP5: a new snapshot ends the gap of a source of Debezium's.
- **Trigger.** Three real brokers, and real Debezium. The follower is away during the first snapshot, and is then elected. A gap rightly closes searches, and Debezium is made to start over.
  In the control the follower has the first snapshot, and lacks only a later edit.
- **Expected and got.** Searches should open. After 45 s they still answer 503, though the whole new snapshot is in the topic, and the status still asks for a reload.
- **Runs.** It showed in 2 of 2 runs with the trigger, and in 0 of 1 without.
- **Cause (read).** `Snapshot.Marker.isBefore` compares offsets without `Place.epoch`. So `SnapshotLog.Table.hasJudged` takes each row up to the lost snapshot's last offset for that snapshot's.
- **A fix to try.** Order markers by (leader epoch, offset).

# aborted-transaction-taken-for-compaction

Status: open
Rank: 2

One crash of an exactly-once Connect turns a whole backlog of updates into dead letters that no replay mends.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank: 2 (committed edits are not served, and their items leave search until each row is written again). Nearest kind: 5.

- **Promise.** K1, K7, docs/debezium.md: a placeholder keeps the stored value, and is a letter "in a backlog that was compacted unread".
- **Trigger.** Real Debezium in a distributed Connect with exactly-once. The topic is `compact`, but its one segment is active, so nothing is ever compacted. Rows have a TOAST column.
  While Freshet is stopped, Connect is killed with one event in an open transaction, and starts again. Ten titles are then edited. The control kills it after the commit.
- **Expected and got.** Ten items with the new title. There is one. The other nine are pending, with ten letters "compaction may have taken the event", and `dead-letters replay` mends none.
- **Runs.** It showed in 2 of 2 runs with the trigger, and in 0 of 1 without.
- **Cause (read).** `Progress.noteHole` excuses only a hole of one offset. An aborted event and its marker make two, so every later event of the backlog `followsAHole`, and its letter keeps `compacted_from`.
  The known transaction-marker-taken-for-compaction is about `Progress.pass`, and its fix would leave this.
- **Elsewhere (read).** Two producers' markers in a row. The same hole triggers `ReuseOfIds.report`, and after an outage a gap that closes searches.
- **A fix to try.** In a transactional partition, judge any hole as one of a single offset is judged: by `Bases.fateOf`, which looks whether the stored value's own event is still there. Ask again in a replay.

# offline-partition-stops-snapshot-rows

Status: open
Rank: 3

An offline partition still stops the others, if one has a snapshot's row.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

Rank: 3 (late, and marked); 94c83d55 misses it. Nearest kind: 5.

- **Promise.** K1, B6.
- **Trigger.** Three real brokers and Debezium. A blocking snapshot and a takedown are unread when the node starts, and another partition has no leader. The control has no snapshot.
- **Expected and got.** 404. The item is still served after 80 s, until the broker returns.
- **Runs.** 2 of 2; 0 of 1 in the control.
- **Cause (read).** `TopicReader.sumOfOldestOffsets` asks for all partitions, the offline one too.
- **A fix to try.** Note the sum as unknown while a partition is offline.

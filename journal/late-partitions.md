# Late partitions

A producer keeps its order only within a partition. A truncation and a snapshot's last row each lie in one partition, and speak about all of them.
Both were handled by waiting ten seconds, which left two wrong answers: [a truncated row stayed](bugs/truncation-overtakes-insert.md), and [a live row went for a moment](bugs/sweep-overtakes-snapshots-rows.md).

## A truncation is a floor

The database's time and position say whether an event came before a truncation, so no clock is needed.

| Option | Result |
|---|---|
| Sweep again after a time | Any time is too short for some stall. Deleted. |
| A floor in each shard's state | Not built. It needs a new kind of log entry, and a part in splits, copies and restores. |
| A floor in the control group, and readers drop what lies under it | A late takedown would be lost. A connector that was replaced, and has not heard yet, could still stage the event. |
| The same floor, and the event is staged and withdrawn in one atomic write | Chosen. No query sees the row, and its cell then refuses every copy. |

The sweeper waits until the backlog is staged, raises the floor, waits for the partitions' ends again, and sweeps.
So a first reading keeps its speed, and an event either meets the floor or is staged before the sweep.
A reader of lent partitions loads the floors after it has learned a partition's end, reads up to that end, and leaves late events to the connector.
Sending the floors with the order would not do, because the second wait can pass while a loan is out.

Positions start again in a new database, so an event is under a floor only if neither its time nor its position is higher.
The first attempt made a dead letter of a late update with a placeholder, since the withdrawal had emptied its base. Such an update is now skipped.

A cell that the sweep has marked refuses all earlier events, as it did before. So a late pardon does not lift a takedown that was left standing, and its dead letter says how to.

## A snapshot's end needs evidence

| Evidence | Used |
|---|---|
| The partition has the last row | Yes. |
| The partition shows a change from after the snapshot | Yes. Debezium streams only after its snapshot. |
| It shows a row of a later snapshot | No. Connect may have crashed, and lost the rest of this one. |
| Connect has committed an offset at or past the snapshot's end | Yes. It commits only what the brokers have. With the default flush of a minute, two real runs waited for 32 and 36 looks, a second apart. |
| Connect has committed a MySQL offset of the snapshot's own second | Only if it has no server's id, since a signal's row often shares that second. Asking for a later second, or for a mark, left a real MariaDB's quiet topic waiting: its last offset has neither. |
| MySQL's change or offset is of an initial snapshot's own second, and past its position | Yes. The random workload on MariaDB once never ended its first read. The cause is inferred: its writer stops just after the snapshot, and a test with such events waited for good too. |
| A missing row's own partition is proven | No. The topic may have got more partitions, or the row another key. |

**The events alone cannot decide the rest.** Let row x be staged from partition 1, and let partition 0 then get a snapshot's first and last row.
In one history x was deleted unseen, and nothing more will ever come. In the other x is in the snapshot, and its batch waits in the producer for a time T.
No event counts a snapshot's rows, so until T both topics are the same. Kafka Connect retries without a limit, so T has no bound.
A rule that ever withdraws x in the first history therefore does so in the second, for some T.

To go on after a silence hides a live row, and no reply says so. That was built first, with ten seconds. To wait serves a deleted row, but replies can name the source meanwhile.
So a sweep waits. Without `connect` it asks the operator after those ten seconds, as other sweeps in doubt do.

A snapshot that lacked no *stored* row still ended its gap at once. But a takedown that was made during the gap has no stored row, and its item was served until a late partition brought it.
So a gap in a group that can hide now waits for the same evidence. A snapshot's sweep also ended the gap of a child table's first read, which is now left to that read.

## A first read still goes on

Without `connect`, a first read of takedowns took ten seconds of silence for a partition's end, and an empty topic for an empty table.
The argument was that this doubt is the ordinary case: a new cluster with no takedowns yet, or too few to reach each partition, has the topics of a stall, event for event.
A model that checked this disagreed. Freshet's own timer released an item that the database may never have allowed, and no reply said so.

| Option | Verdict |
|---|---|
| The owner waits for evidence or a yes | Not built. A new cluster with an empty table of takedowns would serve nothing, where 0.4.0 served all |
| A question in a dead letter, as a sweep has | Not built. `discard --all` would answer it, a no means nothing here, and a restore would wait for it |
| A gap that closes nothing (`UnprovenRead`) | Chosen. It outlasts restarts and backups already, and `status` prints its reason |

So items still go on, but not in silence. With and without `connect` there is now one loop: the gap opens at the first look that finds no proof, and ends on the sweep's evidence (`SnapshotArrival`) or on `sources resume`.
The silence only decides when items are served under that mark. A later event in *another* partition or topic ends the owner's wait but not the gap, because a producer keeps no order between them.

The gap is durable before the owner starts. A gateway that has not heard of it has not heard of the owner's progress either, and names that source.

The source first showed as `paused`, as with any gap. A tester's script for 0.4.0 then waited for ever for `running` before it filled the topic. So it now runs, and `status` lists the gap as a problem.
An incremental snapshot's row was also taken for a sign of the end, though such a snapshot marks none.

So were [changes that flowed beside it](bugs/changes-end-first-read-early.md). A change now proves an end only in a topic that has shown a snapshot's row.

Release 0.4.0 noted no first reads. Its checkpoint has another key, which now counts as that note. A topic that did not exist under 0.4.0 has no checkpoint, and a backup of 0.4.0 is restored under the new keys, so those two may need the yes once.

`status` listed this gap twice, once as a gap and once as its running source's detail. It now lists it once.
`accept-gap` answered "Accepted" for it, and changed nothing. It is now refused if each of the source's gaps is only a doubt, and quotes the reason, which names the remedy.

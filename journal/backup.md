# Backup

## Files or changes

A copy of each shard's RocksDB files would be fast and exact, writer windows included. But it ties a restore to the same
shards and format, and has to get past the check that refuses old disks. Change lines need none of that: versioned writes
commute, so parts from several runs load twice, and into any number of shards, through the path that every
import tests. That also gives a way to change the number of shards. Only this way was built, so there are no figures to
compare.

One kind of write was missing. A group numbered by staging has no put at a version, and loading it as an as-of row would
restart it at 1, so that an old `expect` could match by accident. `Change.Restore` keeps the version.

Almost commute: the fault test's restore found 71 of 8,000 items with an older value. A bulk row and a stream's write at the same version are a
tie that the stream wins, but a restore loads both as bulk rows, of which the first stays, and it loaded all parts side by side. Runs now load one
after another, the newest first.

## Writers' windows

At first each page of the scan came from a snapshot of its own, so no set of applied (writer, seq) pairs matched the rows: pairs
read before the scan would let some adds count twice, and pairs read after it would drop some. 0.1.0 left them out, and a resent
`add` counted twice after a restore.

| Way | Verdict |
|---|---|
| Scan as before, then take the windows and the rows changed meanwhile in one turn of the loop | Not built. Windows have no bound (every client makes up a writer's name), so they do not fit in one reply |
| Keep one RocksDB snapshot for all of a shard's pages | Kept. Rows and windows reach the store in one batch, so they agree. The price is that a change of leader begins the shard again |

A window does not say which item a seq was for. So a restore gives each old shard's windows to every new shard whose hashes overlap
it. Where several meet, the seqs are united and the highest floor holds: a seq under it is refused as too old, and never applied twice.

## Checkpoints

0.1.0 started every connector from nothing. For Kafka that hid two faults. A topic whose retention had passed the backup lost
events without a word, as "oldest" is always in range. And a `group.id` that the user had named outlived the restore, so the new cluster went on
from the old one's last commit, and never read the events between the backup and the loss.

The connector now copies its committed offsets to the control group every 5 seconds. Asking the broker during the backup would be more
exact, but would need the broker up and its password on the gateway, and an older checkpoint only costs a replay. The order is checkpoints,
dead letters, fence, rows, so that whatever a checkpoint has passed is in one of the later three.

A PostgreSQL slot cannot be wound back, and the heartbeat moves it every 5 seconds even when the tables are idle, so by the time of
any restore it has moved on. A copy of the slot made at each backup would work, but would make the database keep a day's log, which can fill its disk.
Taking over the old slot would also let a rehearsal steal it from a cluster that still runs. So a restore always takes a new snapshot.

We believed that this needed no state at all. A test that deleted a row between backup and restore showed otherwise: the item
stayed for good. A sweep removes only values of earlier epochs, and the new cluster's first epoch was 1, like the old one's. So
a backup carries the last epoch, read after the rows, and a restore sets it before any connector starts.

Reading the code for the dead letters showed two more faults. The sweep passed over linked groups, so a creator deleted between backup and restore
kept their name on every item. And a dead letter without a version makes its group owe a version of five parts, one more than a source may
send, so a backup that held one could not be restored at all.

## Under load

One run by hand, on a busy machine: three nodes held 600,000 items, and an import was raising all of them to version 2. A full
backup ran beside it, and one node was killed while it wrote. An incremental backup afterwards held 463,767 changes. Restoring both
into one node took 9.5 s, and gave exactly 600,000 items, all at version 2.

A second run, with the windows: three nodes held 300,000 items while three writers sent adds to random ones. A node was killed 2.5 s into the full
backup, which ended after 3.8 s, and an incremental one followed. Both were restored into one node with two shards, in 9.3 s, and then every add was sent
again. 79,902 answered `duplicate` and 3,198 `applied`, and every counter equalled the number of its adds.

The same again with a split from three shards to six among the backups was exact too, over 216,000 adds. The run that the split overtook failed, and
since shards may split by themselves, such a run now begins again.

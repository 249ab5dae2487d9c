# Backups and restores as jobs of the cluster

## The problem

The command piped every row through one process, as JSON inside JSON, and gzipped it there. For 200,000 items of 750 bytes it used 11 to 13 s of CPU, against the node's 3 s.
At that rate 900 million items are about ten hours of one machine's CPU, and all their bytes cross its link. The command also was the restore's state machine, so a cluster stayed closed if it died, and a second run sent every row again.

## Who does what

| Option | Verdict |
|---|---|
| Upload each shard's RocksDB files | Not built. It ties a restore to the same shards and ids, and the files hold overwritten values, which an erasure promises that a new backup lacks. |
| Everything in the cluster, with the command serving its folder as a remote disk | Not built. The command could no longer back up a cluster of 0.3.0 or 0.4.0, which is the way back from an upgrade, and a server would tell an operator's machine which files to delete. |
| One procedure over a small interface, which a node or the command implements | Chosen. `BackupRun` has `Copying`, and `PointLoader` has a `Carrier`. Closing, catching up and opening are always the cluster's. |

The control leader runs the job, and sends each file as an errand to a staging node of its shard. Connectors already had errands that end when their sender stops waiting.

**The restore keeps no step of its own.** `Configuration.restoring` has to stay, since it travels in each shard's log and is what closes the cluster. A second copy in the job could disagree with it, so each attempt reads it and does what is left.
An attempt reads the configuration, proves the job its own, and then installs the next version. A paused leader therefore cannot close a cluster that its successor has opened.

**Loaded parts count under one version of the configuration.** The first draft counted them by the restore's epoch. Reading it showed a loss: an operator who drops a group during the load, and then runs the restore again, would have had the finished parts skipped.
For a like reason, a refusal now stops before the next older run. That run's copy would otherwise take the refused cell's place.

**A shard is copied in pieces of 32 MB from one snapshot.** Each piece is noted in the control group, so a new control leader goes on from the cursor while the snapshot lasts. A shard whose own leader changes begins again.

**Credentials are each node's own.** Sending the command's would put them in the Raft log, or lose them in a crash. The same URL can then name two buckets, so the command first asks whether the gateway sees a file with a random name, and carries the bytes itself if not.

## The rows

A block holds cells in `Row`'s own encoding, after a table of its groups' and fields' names, as one Zstandard frame. A new mark needs no code here, unless it holds an id or a sequence.
Giving the new cluster the old ids would have saved the renumbering, but that cluster already has indexes under its own. The JSON writer is gone, and its reader stays for 0.3.0 and 0.4.0.
The first reader refused a list of children that had only its ledger, which the children's property test found.

## Figures

One node with three shards on three cores, SeaweedFS beside it, and 200,000 items of uneven length (143 MB as JSON). The machine's load was 55 to 90 for the new code and 140 to 200 for the old, so wall times say nothing, and CPU times favour the new code somewhat.
Both restores had the right count, and 1,000 sampled items were equal.

| CPU seconds | Before: node | Before: command | After: node | After: command |
|---|---|---|---|---|
| Backup to S3, first run | 8.1 | 11.8 | 11.5 | 4.1 |
| Backup to S3, third run | 3.1 | 13.0 | 3.9 | 3.2 |
| Backup to a folder, which shows the codec by itself | 2.8 | 10.7 | 3.2 | 4.3 |
| Restore from S3 | 26.3 | 7.8 | 24.5 | 3.1 |

The backup shrank from 58 to 55 MB. With S3 the command now moves no row, and its 3 s are its start, its own S3 calls and its polling.

We expected binary rows to make the restore much cheaper, and they did not. It costs the node 120 µs an item, nearly as before, so parsing was never the cost. Only loading by shipped files can change that, and `PortionWriter.store` is where it would go.

A backup costs a node 20 µs an item, and rests as long as each page took. By arithmetic alone, a shard of 7 million such items takes about five minutes, whatever the number of shards.
Single writes became searchable in 20 ms at the median and 68 ms at most without a backup, and in 14 and 47 ms beside one. That is a light load. Nothing was run at peak traffic, on many machines, or against Amazon.

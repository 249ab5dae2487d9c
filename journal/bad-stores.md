# Damaged and failing stores

## The problem

With bytes flipped in one node's RocksDB tables, that node kept leading, backups and audits failed, and
`status` was healthy. After a few seconds in which RocksDB could not create files, a store stayed
read-only for good, also as healthy. Nothing asked a store how it was, and most tables are read by nothing,
because hot rows live on the heap.

## Finding it

- A store remembers the first failure of any call, so whoever meets the error need not report it.
- Once a second it is given an empty write, which RocksDB refuses after a background error.
- A scrub verifies one table at a time with `SstFileReader`. `RocksDB.verifyChecksum` does the whole
  store in one call, which can be neither paced nor interrupted by a close. Verifying before the replica
  starts would add the disk's whole read time to every restart.

## Healing it

| Option | Verdict |
|---|---|
| Stop the node | Takes its sound replicas down too, and needs an operator |
| Join anew, as an empty disk does | What an unopenable store did in 0.2.0, after 300 ms. It gives up the vote, so a passing fault on two nodes of three would end the group for good |
| Resume RocksDB in place | The Java binding has no `resume` |
| Keep log and vote; open again and replay, or copy a peer's store under the log | Chosen |

Applied entries are no longer on the heap, so a halted replica reads them from the log's files again. A copy
keeps the entries that follow on from it, as in Raft's own rule for snapshots. It therefore needs no leader.

An entry that fails halfway leaves the machine with half its effects. The machine is closed in that same
call, before a queued write-back could store them under the previous entry's index.

## What went wrong on the way

- With two stores damaged there is no leader, and the sound replica did not know that its last entries were
  committed, so its copy was older than the readers' checkpoints. A reader now sends its checkpoint, which proves that.
- On real processes, a group that could not be copied took the node's one copy slot again and again, and starved
  three that could. The pause now counts from the end of an attempt.

## On real processes

Three nodes, 200,000 items. After each row `status` was healthy, the audit found no difference, a backup
succeeded, and no node had stopped. One run each, on a busy machine.

| Fault | Result |
|---|---|
| Bytes flipped in every table of a stopped node, started under writes | All four stores found within a second of opening, and the last copy begun 3 s later. 200,000 of 200,000 writes applied |
| The same on two killed nodes of three | Healed from the third |
| Flipped in a running, idle node | Found by the scrub |
| `chattr +i` on one node's stores, under writes | 600,000 of 600,000 writes applied. Afterwards the shards outlived the loss of another node |
| `chattr +i` on all three for 35 s | Writes refused meanwhile, then resumed |

## What remains

If stores are damaged on a majority and the sound replica lacks entries up to their checkpoints, the group stays
down. That happened when the sound node had been stopped first. The missing entries are often still in the
damaged nodes' log files, but nothing keeps them there, and they are not used.

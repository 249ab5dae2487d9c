# Reading rows ahead

## The problem

Applying a change read its row from RocksDB on the loop, which also runs Raft's ticks, the peers' sockets and the
coordination of searches. On three nodes every row is cached. With 3 million items a shard, machines had 1,000 to 4,000
major page faults a second. How many of those were the loop's is not known. At a fifth of a millisecond each, a
thousand would stop it for a fifth of every second.

## Where to wait

| Option | Why not, or why |
|---|---|
| Apply on a thread of its own | Every reader of a shard would need a lock or a hop, and the simulator one more source of order |
| Start reading when an entry is appended, and apply as before | It only hopes that the reads win the race. A follower that catches up appends and commits at once |
| Hold back the commit index that a follower tells the library | It touches Raft's safety for the sake of a cache |
| Put the leader's rows in the entry | A follower's disk would be idle, but entries would be three times as large, in the log and on the wire |
| **A leader reads when a write arrives. A follower queues committed entries until they are read** | Chosen |

The leader's reads overlap the wait for the tick, and come before the check for room, which reads rows too. Nothing waits for a
follower's machine but a fenced fetch, a checkpoint and an election. The first already polled, the second now waits for the queue, and the
third applies what is left at once. A deposed leader with open proposals does not queue, since the library answers those right after the apply.

Bulk rows are read before they are paced, perhaps 100,000 at a time, so they have workers of their own.

## Why nothing is stale

Reading ahead only fills the cache, and whatever is missing is still read when it is used. So the only danger is to cache something old.

- A row is read because it was not cached at sequence s. If it changes meanwhile it is cached, and it cannot be forgotten until the store has
  a sequence after s. So it is kept only if it is still not cached and the store is still at or before s.
- A large value is kept under the sequence of its cell's last change. If the read saw a later value, the cell has moved on, and nobody asks under that key.
- The assembler's fetch stays one task of the loop, and so one snapshot. If it meets something missing, it drops its reply,
  has that read, and starts again at the newer sequence. Pinning a snapshot for a worker would have needed a write-back for each generation.

A put needs the old large value only if it is a resend, or if the group feeds a derived or linked one. Reading it always would
have added a read to about a third of the benchmark's changes.

## What was measured

`ReadAheadTest` runs three simulated nodes whose heaps hold a small part of the rows, and counts no read on any loop. On real
processes with everything cached, the extra pass over each change is lost in the noise ([commit-tick.md](commit-tick.md), flat out).
The gain on a cold disk was not measured by itself.

## What still reads on the loop

- A writer's window of seqs, once after each write-back, and the scans of debts, links and dead letters. These are few and mostly recent.
- A leader's own steps of a split, and its resolver of links. Followers read those ahead.
- A replay after a restart, and the entries left in the queue at an election.

`freshet_staging_loop_reads_total` counts rows and large values, and none of the other keys.

# One log for all groups

## The problem

A synced write took 0.6 to 1.1 ms on the test machines (a prototype figure), and a node holds many
groups. A log for each would multiply the fsyncs. A shared one has three troubles of its own: one
group's old entries keep everybody's, a torn tail has to be told from damage, and a failed write hits
every group.

## Decisions

**One frame for each fsync, numbered in a row.** Recovery skips whatever is not a whole frame, and
a missing number is damage. The usual rule, to stop at the first bad checksum, would quietly turn a
flipped bit into an old disk that goes on voting. The same rule makes a full disk simple: the frame
is appended again after its own remains, and no file is ever truncated. Each segment salts its
checksums, so a user's bytes cannot pass for a frame.

**The fsync runs on a worker, and replies wait for it.** The leader sends entries while it syncs
them, and counts itself only afterwards. Its messages do wait for its term. Otherwise a sole voter
could lose power, lead the same term again, and give a learner two entries for one index.

**Idle groups are moved, busy ones checkpointed.** Each segment begins with the state of every
group. Past eight segments, a group that still needs the older half syncs its store. If it has
applied nothing since its last checkpoint (it is leaderless, or not open), its entries are appended
again instead. Eight is a judgement between store flushes and replay time, not a measured optimum.

**The heap keeps only what some member lacks.** Leaders pass on the lowest index that all members
have. In health the heap log is a tick long, and it grows to its budget only while a member is away
or copying. Serving old entries from the disk would let a copy take any time, but needs an index
into the segments. It is not built.

**Committed entries are replayed before Raft starts.** Each record carries the commit index. A
leader that replayed after its election would miss its heartbeats and be deposed.

## Figures

`ConsensusBenchmark <folder> <port> 4`: three nodes in one process on four cores of a busy shared
machine, real fsync, a state machine that does nothing. CPU is that of all three nodes. The ranges
span two runs, both made before the change to heartbeat replies below.

| Entries/s | Size | CPU an entry | p50 | p99 |
|---|---|---|---|---|
| 300 | 2 KB | 1,880–2,410 µs | 1.3–1.8 ms | 3–14 ms |
| 3,000 | 2 KB | 500–510 µs | 1.6–2.5 ms | 6–9 ms |
| 20,000 | 200 B | 87–92 µs | 2.0–2.6 ms | 41–48 ms |
| 200 | 200 KB | 4,500–5,440 µs | 2.3–2.9 ms | 39–55 ms |

No proposal failed and no election took place. I had expected the cost to follow the entries. It
follows the rounds: three fsyncs and six messages cost about 2 ms here, whatever they carry, and
4 in 10 of that is on the workers. So a caller saves CPU by proposing less often, and for all its
groups in one loop task.

Idle, a node's loop and workers used 1.6% of a core. Replies to heartbeats then went from being sent
at once to riding with the next envelope. In the simulator that took an idle cluster of 3 nodes and
20 groups from 120 messages a second to 60.

## A wrong turn

After `kill -9`, recovery can read a frame that is only in the page cache, acknowledge it, and lose
it in a later power cut. The first version wrote the last recovered frame again to cover that. It was
removed once `Disk.read` promised to sync what it returns.

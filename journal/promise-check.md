# The promise check: judging the system from outside

## The problem

The simulator runs the real protocol code, but not the sockets, RocksDB, Lucene, the HTTP layer or the
lookups. Its checker also sees inside the nodes. So a second check was written from the promises in
`docs/reference/guarantees.md` by an author of none of the code under test: real processes, HTTP only, and a
checker that is a pure function of what clients sent and got back.

## How to judge a history

| Option | Why, or why not |
|---|---|
| A general linearizability search | Not built. Its cost explodes with the writes whose fate is unknown, and queries are not linearizable anyway: they may lag, and must only never go back. |
| Compare the versions that answers show | Not enough. A stale filter, sort or count shows no version at all. |
| **Floors and ceilings for each group of each item** | Chosen. One sweep in order of start times. The floor is what ended before a request began, and the ceiling what was sent before it ended. |

Three things made that enough:

- A value is a function of its item and version. A stale lookup under a new version gives itself away.
- Each pool of items has one reason to be absent from an answer. Then an absence raises the floor just as
  a hit does, and a takedown that flickers is caught. Items that move between creators have several
  reasons, so their absence is judged only at the end.
- Staging numbers the writes to a register, which fixes their order. Linearizability is then three local
  rules: one write for each version, that write expected the version before, and versions follow real time.

For partitions, each node resolves its peers' names to a loopback address of its own, where a relay
listens. That needs no privileges and no hook in the product, and works under TLS.

## Planted bugs

Seed 1 (3 for the power cut), with no fault unless one is named.

| Defence taken away | What the checker said |
|---|---|
| `BULK_PRECEDENCE` | 32,357 bulk rows over newer values, 7,647 wrong final values |
| `PERMANENT_TOMBSTONES` | 10,279 returns of deleted items |
| `LOOKUP_FENCE` | 14,916 values older than announced |
| `FETCH_FENCE` | 84 backward reads, 18 missed tokens, 233 wrong final values |
| `DISK_CHECK`, with `old-snapshot` | 1,384 signs of lost writes, 20,851 backward reads, 679 miscounts |
| `FSYNC_BEFORE_ACK`, with a power cut of nine machines | Eight logs had holes, no shard found a leader again, and 9,688 items could not be read |
| `EXACT_CUT` | **Nothing, twice.** Then 551 pairs of answers that differ at one cut |

Serving past the cut makes a read go back only if one replica stays ahead for longer than a request
takes, and healthy replicas are closer than that. Chasing each edit from node to node did not catch it
either. What did was a promise that the first list had missed: two answers that name one cut must agree.
The made-up history for that rule then failed, because Jackson's hash of a tree is a sum in which
a changed version and a changed field cancel out. `BULK_PACING` changes no answer, and is the benchmark's to show.

## What it found

1. **An old disk could form a majority** (before 884ca93). A node's volume was copied in the instant that
   a second node was killed, and restored later. The two elected leaders without the third, which crashed
   when it returned with the longer log. The simulator had just found the same. A restarted node now waits
   for every peer that could know better; [the disk check](disk-check.md) has the price.
2. **With any node frozen, a ban took 3.7 to 4.2 s,** and all else under 1.3 s. It passed, but the worst
   time for each group showed it. A fan-out round went to the frozen leader with the 3.6 s timeout of a
   bulk row. Since 9430bbb a call leaves a deposed leader at once.
3. **One cut link between two shard leaders stopped fan-outs** for as long as it lasted (10.8 s of 10, and
   20.6 s of 20), and both gateways acknowledged no whole batch. Since 9430bbb a follower relays the call.
   Writes now go on, but a ban still took up to 6.8 s there. That is a stated limit; the cause was not traced.
4. **A node could not restart,** and said only "Address already in use". On that machine the test's ports
   lay in the range of outgoing ports, and a peer that redialled the dead node connected to itself. The
   error now names the address. The run was repeated with lower ports.

One more run failed without a finding in the product: `crash-in-transfer` on a machine with a load
average of 90 for 18 cores. The cluster was throttling throughout, and was not healthy again within two
minutes under that load. No answer was wrong. The runs beside it were stopped,
and later runs had a machine to themselves.

## Changes to other tests that were reviewed

| Change | Verdict |
|---|---|
| The simulator's old-disk scenario kept 1.5 s between a snapshot and the cut-off | Weaker. It was put back, and the system was fixed (1 above). |
| The simulator sends one value for an item under one as-of fence | Accepted. Two values have no order; that is now a stated limit. |
| A simulated operator vouches for a disk once its witnesses are destroyed | Accepted, and documented as an assumption. |
| Two nodes of three no longer come back alone after a power cut | Accepted: it follows from 1, and the safety assertions stayed. |
| A vector test on large segments asks for a recall of 0.98, not the exact list | Looser, and accepted: the search is documented as approximate. |
| A machine destroyed during the founding is replaced by an empty one | Accepted, and a stated limit. |
| The missing fsync is sought with a scripted power cut, not random seeds | As strict: the same check must break. |
| The simulator's checker knows of second indexes; a linked-groups test reads every page | As strict. |

## The check of 0.1.0: bd6f1ed, seed 11

All 34 runs passed: each of the 26 faults on three nodes, and the 8 kills and freezes again on 11 nodes
with separate roles. Each run had a virtual machine of 8 cores to itself. The 7 network and random
runs had TLS on. Without the overload run, they held 4.3 million applied changes and 163,000 answered
reads. Some 85 runs on earlier commits, with seeds 1 to 10, had passed too, and the three described above had failed.

The times include the start of the load on cold JVMs. Freshness counts from the acknowledgement to the
end of the first answer that shows the change. A stall is the longest gap between answers through a
node that was not struck, of which about 0.2 s is the pace of the readers.

| Fault, held for 10 s | Worst freshness | Longest query stall |
|---|---|---|
| None | 0.8 s | 0.4 s |
| One node killed: 3 nodes; 11 nodes | 1.3 s; 2.4 s | 0.3 s; 0.8 s |
| One node frozen: 3 nodes; 11 nodes | 1.3 s; 2.4 s | 0.2 s; 0.8 s |
| One node cut off, both ways or one | 3.9 s | 0.4 s |
| One link cut | 6.8 s for a linked group, else 0.9 s | 0.3 s |
| A full disk, a wiped disk, or a crash in a rebuild | 1.5 s | 0.3 s |
| A majority killed; all killed | 14.8 s; 17.2 s | 14.4 s; 17.2 s |
| 20,000 changes a second, raised five times for 60 s | 5.1 s for a linked group, else 2.5 s | 0.6 s |

Five times 4,444 changes a second hardly slowed these machines, hence the higher rate. At that rate for
120 s (fed6b03), 11.7 million changes were applied, 1.9 million lines were throttled, and nothing was lost.

### Nine machines

Two cores each, in three zones, with TLS and nine shards. All five runs passed. The machines are virtual,
and their speeds differ. A power cut there drops what was not fsynced.

| Commit, seed | Faults | Applied, reads | Freshness: p99, worst |
|---|---|---|---|
| 16588d7, 1 | One at a time: a power cut, a freeze, a node cut off, a clock an hour ahead and back, a disk at 20 IOPS, a machine destroyed | 974,000, 75,000 | 0.28 s, 3.9 s |
| 16588d7, 2 | Three power cuts of all, a split in halves, a one-way partition, a full disk, a new empty machine | 1,007,000, 78,000 | 2.2 s, 32 s |
| 43f0e84, 4 | Two power cuts of all, a split, a one-way partition | 548,000, 48,000 | 4.6 s, 14 s |
| 43f0e84, 5 | As the first | 952,000, 76,000 | 0.19 s, 2.0 s |
| bd6f1ed, 6 | A power cut of all the eight that were left | 354,000, 33,000 | 5.3 s, 21 s |

## Extending it to every feature

The first check used only plain writes and queries. Connectors, derived groups, vectors, paging, the
feed, import, backup, the Java client and keys each had tests, but none under load with nodes failing.
They now run as further clients beside the main load, which is unchanged, in every fault. The other way,
a trial for each feature, was not built: it multiplies the runs, and misses a backup that crosses a split.

- A row in PostgreSQL carries its own rank, since the connector's versions mean nothing to a client.
- A derived group is a lane whose source is its input, so floors and ceilings needed no new rule.
- A hot item hides a lost change behind the next one. So each way in also has items that are written once.
- A restore is judged against a second ledger: the writes acknowledged before the last whole backup began.
- The background audit would repair what a connector lost. A repair of the table's group fails the run.

Each rule has a made-up history that breaks it. Bugs were also planted in a copy of the product:

| Planted | What the checker said |
|---|---|
| The Kafka reader drops one event in 53 | 27 wrong final values |
| The sweep after a lost slot removes nothing | 36 wrong final values |
| One derivation in 100 returns the previous result | 791 values beside other inputs |
| A cursor forgets its statistics | 2,248 items skipped or repeated |
| The feed drops one record in 500 | 6 items with a wrong last record |
| The Java client sends no seq, with a frozen node | 719 miscounts |
| Keys are cached for 8 s | **Nothing.** Each try of a revoked key made the node read the keys again. With those tries held back until the 2 s are up: 9 late acceptances |
| `import` does not wait for search | **Nothing, in three runs.** Saving the finished job probably takes longer than the rows need. Only the made-up history shows this rule at work |

### What it found

1. **A restore could bring back an older value** (0.1.0; fixed in b43a509). A bulk row and the stream's value of the same
   version lay in two increments. Both were loaded as bulk rows, side by side, so the first to arrive won: 71 wrong
   answers in the very first run, with no fault, and some in at least 5 of the next 19 runs.
2. **A paging cursor was refused after a switch of index** (0.1.0; fixed in b32e3a6), though cursors were said not to
   expire. It failed `crash-in-rebuild` in all four runs before the fix.
3. **Bad events slowed a Kafka source.** On cold nodes, where a call to staging takes 1 to 2 s, an event took
   5.7 s from the broker to a search, and one from PostgreSQL 3.5 s. The first guess was that dead letters were throttled, and
   letting them pass (639ec47) did not help: up to 10.4 s. A batch with a letter made three calls in turn. Since 91f3164 it makes one round,
   and the two connectors are about as fast. Both can still miss the 5 s; see the last check.

Reading the code found three bugs that this check had passed: a takedown that overtook an earlier `patch` under
throttling, a revoked key that worked during an outage of the control group, and a read of the cut
that crossed a split. It sends no `patch`, excuses keys during faults, and seldom meets so short a race.

### Where the check itself was wrong

Each of these changes was reviewed by another author. No limit or seed changed.

| Failure | Cause | Change |
|---|---|---|
| Three runs with TLS missed the 5 s (6.2 to 6.7 s) as the load began | First guess: the recorder's compiler, which took 1.3 of the 8 cores. But requests to all nodes ended in the same instant, 10 s late and past their timeout: its one network thread was busy with hundreds of handshakes | It opens its connections first, so a burst of handshakes on a *new* cluster is no longer timed; one after a restart is. It also runs without the optimising compiler, and then offered more load, not less: 99,000 applied changes and 6,100 reads against 72,000 and 5,500, one run each, on two machines |
| `lose-slot` timed out on a starved machine | The next connector had the slot before the test could drop it | The reader is cut off first |
| `kill-all` and `kill-majority` crashed the recorder (639ec47) | The only whole backup began with the load, so there were no adds to send again | It then takes one more backup |
| On six machines the feed did not end in 120 s (639ec47) | The follower spent 74 s of them calling a destroyed machine | It finishes through the nodes that live |

After that `lose-slot` failure, the features' clients were also slowed at rates under 2,000, which lightens them in `bin/test` alone.
On two cores shared with a busy loop that trial passed in 156 and 224 s before, and in 177 s after.
`damaged-index` once chose no file by chance, and said so; it now damages one in each replica. One `cut-one-link` missed the 5 s on a
shared machine with a load average above 40, where reads already took 1 to 6 s before the cut.

| Other tests' changes, reviewed | Verdict |
|---|---|
| Test servers get ports that are never given twice (ae34a35) | As strict: no assertion, limit or load changed |
| A log test lets a simulated second pass before it looks for a deleted segment | As strict |
| The simulator's parents ban, and its views are judged by the range that their shard had then | Stricter; and the same without splits |
| A flood of bad events must be kept whole, where a cap was asserted | Stricter |
| An audit test loses its rows another way; another turns the background audit off; a refusal's text grew | As strict |

## The check of 0.2.0: 91f3164, seed 41

**47 of 52 runs passed, and 5 failed.** The runs were the 40 faults, the 8 kills and freezes again on 11 nodes, and four
with TLS or more load (one with seed 1). Each had a virtual machine of 8 cores to itself. They held 11.7 million applied changes,
505,000 answered reads and 52 restores. None had a wrong answer or a lost write, and each split fault saw all four stages.

| Failed, of the 23 runs that judge freshness | From the commit to a search |
|---|---|
| `kill-control-leader`; `freeze-control-leader --separate-roles` | Kafka: 5.5 s; 6.7 s |
| `kill-assembler`; `freeze-search`; `freeze-connector` | PostgreSQL: 5.2 s; 5.3 s; 5.2 s |

The worst of each was a change from the first seconds of the load, when the nodes, the broker and the recorder are all cold and fill the 8
cores. Timing from the commit asks more than promise 3, which counts from staging's acknowledgement, and no group that is
timed from there missed. But a viewer would count from the commit, so the limit was left as it is, and the runs stand as failures. To test the cause, four of them
were run once on 24 shared cores: the connectors' worst was 2.3 s there. What would fix it is a cheaper cold start.

| Fault, held for 10 s | Worst from the acknowledgement | Worst from a connector's commit | Longest query stall |
|---|---|---|---|
| None | 4.2 s | 4.9 s | 0.7 s |
| One node killed: 3 nodes; 11 nodes | 3.3 s; 4.3 s | **5.5 s**; 3.9 s | 0.7 s; 0.9 s |
| One node frozen: 3 nodes; 11 nodes | 3.8 s; 3.3 s | **5.3 s; 6.7 s** | 0.5 s; 1.4 s |
| One node cut off, both ways or one | 3.4 s | 5.8 s | 0.9 s |
| One link cut | 2.6 s | 3.9 s | 1.0 s |
| Three splits; one node struck in each stage of a split | 2.1 s; 4.4 s | 2.0 s; 3.8 s | 0.3 s; every node was struck |
| An upgrade from 0.1.0 | 2.7 s | 4.4 s | Every node was struck |
| A full, wiped or damaged disk, or a crash in a rebuild | 2.6 s | 3.4 s | 0.5 s |
| A majority killed; all killed | 19.6 s; 22.4 s | 21.9 s; 22.4 s | 17.5 s; 20.8 s |
| 20,000 changes a second, raised five times for 40 s | 6.3 s | 6.8 s | 0.8 s |

These are worse than the figures for 0.1.0, with no fault too. The added clients and servers share the same 8 cores, so the two
checks cannot be compared. The whole check on 639ec47 had passed 46 of 52: four runs missed the 5 s for Kafka, and two met the recorder's crash.

### Six machines

Two cores each, in three zones, with TLS, and the recorder on a seventh. 9ffa455 differs from 91f3164 only in the recorder.

| Commit, seed | Faults | Applied, reads | Freshness: p99, worst | Result |
|---|---|---|---|---|
| c605e0f, 31 | Growth from 3 nodes to 6, a power cut of all during a split, a partition into halves | 732,000, 35,000 | 2.0 s, 22 s | Passed |
| 639ec47, 42 | That growth, and two power cuts of all | 535,000, 27,000 | 1.8 s, 33 s | Passed |
| 639ec47, 43 | One at a time, timed: a power cut, a frozen control leader, a machine destroyed | 848,000, 57,000 | 0.42 s, 1.4 s | Failed in the recorder, as above |
| 9ffa455, 42 | As the first, and a one-way partition | 702,000, 33,000 | 1.3 s, 23 s | Passed |
| 9ffa455, 43 | As the third | 856,000, 57,000 | 0.32 s, 1.7 s | Passed |

In the last run the longest query stall through an unstruck node was 0.6 s. The node whose power was cut showed as dead again for 6 s
just after its restart; that was not traced.

## The promises after 0.2.0

The promises were listed afresh from the brief, the design's rules and the docs, again by an author of none of the product.
These were new, or had never been tried:

| Promise | How it is now checked | Does the check bite? |
|---|---|---|
| A withdrawal keeps the groups, and no resend or old export ends it. Only a creation uses an id again, with no old value but the takedown | `reuse`: six ids follow a script of 14 steps | Seven made-up histories. Without `PERMANENT_TOMBSTONES`: 184 findings |
| At one cut, every node gives the same hits, order and scores | `ranking`: one search to all nodes at once | On e340aa0, before scores came from shared tables, it failed all four runs: 5 to 57 times each |
| More than half commit, also in a move | Four faults that strike on a leader's log line for each step of a move, and one on each election | Not shown on real processes. The fork needs one exact order of three blows, which the simulator finds |
| One old disk loses nothing, even if no peer saw the copy made | `old-unseen`, with and without the note in memory; `reboot-all` | On 0.2.0 the old disk and the stale peer elected leaders, and the cluster had not recovered when the run was stopped after 10 minutes |
| A bad store heals, and shows in `status` | `damaged-store`, `failing-store` | Each fails unless the node copies the store, or the status names it |
| Searches cannot spend freshness, and no legal request stops a node | `search-flood`, `large-replies`, both timed | `search-flood` failed; see below |

A reused id does not fit floors and ceilings, since its groups may rightly vanish. Loosening those rules for some items would have
weakened them for all. So such an id has one writer and a fixed script, and the number of its last step says what must be served.
The first script expected an item to vanish when its owner group is announced. It is pending then, as the docs say, and the script was corrected.

Corrections, withdrawals by a sweep, a drain that outlasts a restart and answers marked `provisional_scores` were [added later](#closing-the-gaps).

Two changes to the check itself loosen it, and another author reviewed them. `upgrade` stops all nodes at once, since releases no longer
run together. And it accepts that a cursor which is ordered by score is refused across the upgrade, which the changelog states.

### Other tests' changes, reviewed

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Of four voters, three take the writes, where two did | Yes: it asserted the fork's cause | Stricter. It also counts the history, and new tests show that half neither commit nor read |
| A restarted node and one other go on alone only after a kill, not a power cut | Yes: that let an old disk lose writes | It promises less availability, on purpose. A new test asserts the wait |
| The PostgreSQL failover stopped its connector first | Only in expecting a tombstone, which races with the new slot | **No:** no test was left in which a running connector follows a failover. Both orders run now |
| The hand-computed BM25 score moved to a title of mean length | Yes, since an exact name now earns more | **No:** it lost the effect of length. That is asserted again |
| Sweeps, TRUNCATE, partitions, the audit and a lookup's 404 withdraw, where they deleted or paused. An insert starts a new item | Yes, by the new rule | Stricter: rows must also come back |
| The test of a slot lost during a pause was removed | Its pause no longer exists | The remaining pause, for takedowns, has the same test |
| The simulator accepts a tombstone's end after a creation, and bounds a reused id's counters | Yes | Exact for ids that are used once. For the others an inherited count is caught, but a lost add only by its version |
| A rollback brings values back; keys are restored only when asked; a backup counts cells | Yes, or a new format | As strict, or stricter |
| Followers apply an entry by the next heartbeat, not within a round trip | No, but those messages were removed on purpose | Looser, and no promise rests on it. The new bound is asserted, and so is the count of messages |
| Fewer shards for a number of nodes; the simulator's growth | The policy changed | As strict: growth to 6 nodes no longer splits, so 19 were added. 18 pass too |
| Tests of 0.1.0's nodes beside newer ones, and of its index files, were removed | Those features are gone | A test shows that an earlier index starts empty |
| The growth of real processes to five nodes asks for its split | The policy changed | **Looser:** only the simulator still sees a cluster split by itself |
| A staging test waits until its replica has applied the seal of a split | Yes: it could look too early | As strict |
| A test of short-lived text has 2.5 MiB of heap, not 3 | Not traced | Its assertions are the same, and less heap makes it harder to write nothing |
| The console's test owes a group that no connector fills | Yes: PostgreSQL now pays that debt | As strict |
| Dead-letter, analyzer and rehearsal tests moved; a Debezium tombstone has its delete's key; ports to new index classes | No | As strict |

### Runs on a shared machine

Seed 51, on 8 cores that others used too, with a load average of 17 to 65 for 32 cores.

| Commit | Passed | Failed |
|---|---|---|
| e340aa0 | `none`, `kill-all`, `old-snapshot`, `lose-slot`, `crash-in-split`, `random`, `damaged-log`, `crash-in-transfer` | With the new clients: `none`, `search-flood`, `large-replies` and `damaged-store`, by the rankings and the first script. The flood also took 11.4 s (load 50) |
| 11800e2 | `failing-store`, `reboot-all`, both `old-unseen`, `partition-in-election`, and `partition-`, `mute-` and `crash-in-move` | `search-flood`: 10.0 s (load 39). `upgrade`: two cursors were refused, as above |
| 1621c3a | `crash-in-transfer`, `kill-postgres`, `kill-kafka`, `crash-in-rebuild` | |
| 13c7044 | `crash-in-rebuild` | `upgrade` was still throttling after 120 s (load 61). `large-replies --tls` answered no query for 23 s as the load began (load 61) |
| b8785c9 | `upgrade`, and `random --items 150000 --seconds 20` | |
| ed102a0, seed 41 | `upgrade`; `damaged-index --items 150000 --seconds 40`, which killed a node in its rehearsal; `freeze-control-leader`, whose broker had not started below | |

The run with TLS also reported 98 s for one delete. The item was deleted before any query had shown it, so its absence proved nothing
until the delete was sent again. That can fail a run wrongly, but never pass one.

### The first full pass: f44808d, seed 41

Each run had a virtual machine of 8 cores to itself. Of 63 runs, 59 had ended when the machines were given back: **37 passed, and 22 failed.**
None had a wrong answer or a lost write.

| Failed | Why |
|---|---|
| 17 runs that judge freshness, `none` among them | A connector's change took 5.0 to 10.7 s, in the first seconds of load. With separate roles all 8 failed |
| `search-flood` | Kafka took 10.4 s, and a linked group 7.8 s from its acknowledgement |
| `crash-in-split`, `mute-leader`, `large-replies` | A node could not listen: the test's ports lay in the machine's range of outgoing ports. Later runs use lower ones |
| `freeze-control-leader` | The test's broker did not start |

0.2.0 had failed 5 such runs, so this was a regression. Connectors had begun to keep six batches in flight, to be faster. But each poll
became a small batch, and with repeated events nearly each had to follow the last. So an event waited for six slow round trips, where it had waited for two.

### The second: 261cabf, seed 41

Connectors now let small batches pass each other (965d3b7). Again 59 runs had ended: **54 passed, and 5 failed.** `search-flood` passed, at 4.1 s.

| Failed | Why |
|---|---|
| `kill-connector`, `freeze-connector`, `kill-assembler`, `freeze-assembler` | A change in PostgreSQL took 6.5, 5.4, 5.3 and 5.1 s from its commit, in the first seconds of load |
| `mute-in-move` | The test drained one node twice in a row, so nothing moved, and it said that the fault did not happen. It now drains another node each time (b8785c9) |


### The third: ed102a0, seed 41

PostgreSQL's reader now reads on during a flush (674cb4c). All 63 runs ended: **57 passed, and 6 failed.** They held 13.3 million applied changes,
725,000 answered reads, 15,600 steps of reused ids and 6,700 compared rankings. None had a wrong answer or a lost write.

| Failed | Worst time |
|---|---|
| `kill-assembler`; `freeze-control-leader --separate-roles` | PostgreSQL, from its commit: 5.9 s; 7.1 s |
| `kill-control-leader --separate-roles` | Kafka, from its commit: 7.0 s |
| `kill-search --separate-roles` | A linked group, **from its acknowledgement:** 5.03 s |
| `search-flood` | An edit, **from its acknowledgement:** 7.2 s. That includes up to 4.4 s in which a node answered none of the watchers' queries |
| `freeze-control-leader` | The test's broker did not start, as in the first pass. That was not traced |

Of the five runs that 0.2.0 failed, `kill-control-leader`, `freeze-search` and `freeze-connector` passed, and the other two failed again.

### The last: d1a6afe, seed 41

This is the final code. It differs from ed102a0 by one constant of the pacer. **58 of 63 runs passed, and 5 failed.** They held 12.9 million applied changes
and 721,000 answered reads. None had a wrong answer or a lost write.

| Failed | Worst from the acknowledgement | Worst from a connector's commit |
|---|---|---|
| `freeze-control-leader --separate-roles` | **9.1 s** for an edit | **12.7 s**, Kafka |
| `cut-one-link` | **5.9 s** for a linked group | 3.6 s |
| `kill-control-leader` | **5.8 s** for a linked group | **5.01 s**, PostgreSQL |
| `freeze-search` | 3.4 s | **5.2 s**, PostgreSQL |
| `old-unseen-rebooted` | The test's broker did not start, so nothing was tested. It passed on ed102a0 | |

Of the five runs that 0.2.0 failed, `kill-assembler` and `freeze-connector` passed, and three failed. Only `freeze-control-leader --separate-roles` failed in both of the last two
passes, each time on the same machine, so a pass by the others is no proof of a cure. Each worst miss was a change from the first seconds of load, on nodes too small to rehearse.
Unlike in the check of 0.2.0, some missed from the acknowledgement, which **breaks promise 3 itself**. The new clients add about 50 small requests a second, and the machines differ in speed, so the two checks are not quite alike.

With no fault the worst time was 2.1 s. `search-flood` passed at 4.4 s, and `large-replies` at 2.8 s. In that one a node answered no query for 1.5 s, where 1 s is the aim.

## Closing the gaps

The promises were listed once more against what the recorder sends. Existing runs keep their load, seeds and limits, so each addition is a fault, a workload or a layout of its own.

| Gap | How it is now checked | With a bug planted in a copy of the product |
|---|---|---|
| Corrections | `--workload corrections`: 16 ids follow 11 steps, with the exact served version of each | A correction that ignores its fence: 309 findings |
| Withdrawals by a sweep | `--workload sweeps`: a table owns the items, and half its rows vanish and return in 10 steps | A sweep that also takes the rows at the snapshot's version: 61,706 findings |
| A drain across restarts | `restart-drained` | Drained addresses are not remembered: the run fails, since the node comes back undrained |
| Provisional scores | They are recorded. Such an answer must have as many hits as others at its cut, and none may come once the cluster has settled | Made-up histories only |
| Hubs, batches and second rounds, and the hub of the writes | `--wide`, with short pages; `freeze-each-staging` | Not planted. The nodes' counts of messages show that both kinds of hub are used |
| A search replica that starts from a peer's files | `lost-index`, which first waits for 100,000 changes in a shard | Not planted. The run fails unless the node logs the copy |

The fifth was the largest, and on nobody's list. On three nodes each holds every shard, and nearly every recorded search asked for 1,000 hits.
So no earlier pass had sent a search through a hub, which is how a fleet answers nearly all of them.

A table cannot own the main load's items, since their owner group is written over HTTP. So sweeps have a workload of their own, in place of the usual one.
They share one rule with corrections and reused ids: an id has one writer, and must show what some step left.
A mistyped row that got no answer may land after its correction and rightly win, so that id then stops.
The first run on 11 nodes failed through the check's own fault: it took HTTP 409, the documented status of a `conflict`, for an error.

### The broker that did not start

Three runs in four passes had ended with "Timed out waiting for a node assignment". Each had taken 63 to 65 s, of which the timeout is 60, and a broker needs 3 s just to start.
So something had answered the probe of its port too early. The probe had been connected to itself: those machines give outgoing connections ports from about 16,384,
and the test servers drew theirs from 16,000 to 32,000. The closed connection then kept the port from the broker. With the outgoing range narrowed to 1,000 ports, that happened
in 1 of 11 starts, with the same message. The servers now use 2,000 to 4,999. The first guesses, a cluster id with a leading dash and a broker that was fenced, were wrong.

### What it found

1. **A stray Kafka event could leave an old value under a new version** (fixed in 50d075b). This came from a second reading of the connectors' batches, and from
   `BatchOrderTest`, which applies random logs to the real write rules in any order that the batches allow. 300,000 ordered logs with crashes ended right. But an amendment
   took its unchanged values from a put in its own batch, even if an earlier batch had replaced that put. The seventh log with a stray copy showed it.
2. **After an overload, a gateway could refuse its commonest kind of search for minutes** (fixed in 3f6a8e7). No promise failed in that run. The summary showed gaps of 27 to 69 s between answers through
   nodes that were not struck. Rare searches held the only turn, and their answers could not raise the limit. The first model of it recovered, because its searches took 30 ms; at 200 ms it never did.
3. Scores are also provisional on starved nodes while the control group is up: 115 answers in one run, at a load average of 70.

The new ways of ranking act only on segments of 32,768 docs, which these runs never have. So a separate script compared 6,250 searches on 120,000 to 250,000 items with the same searches sorted
exhaustively, and their hits with a model, across edits of the top hits, restarts and kills. None differed.

### Other tests' changes, reviewed

| Change | Verdict |
|---|---|
| The load's `pick` avoids unready gateways, and its viewers try up to five gateways, where they tried two | The fault tests still name the node of each judged read and each first try. A benchmark's "none failed" now means after those tries |
| The load's probes skipped a node on any error | **Looser.** Now only on a refusal that asks for a retry |
| A test of bad stores writes 1,000 more entries, since a stop no longer frees the log | As strict |
| Bulk rows slow to 1,400 a second while searches wait, and recover in 18 s, not 6 | The policy changed. Both bounds are asserted |
| A stand-in is made for two slow copies, not one; a column's changes go to a watch; small nodes rehearse too | The rules changed. As strict |
| A node's few nearest vectors must fill no page of their own | The gateway now asks again. Recall is still asserted at 0.95, over more neighbours |
| Bulk rows then recover in 3 s again; a new test's bound on the deputies' reads rose from 30 to 33 before it was committed | Stricter; and 33 is what the design gives |

### Passes

The list now has 82 runs, with seed 41, on virtual machines of 8 cores. Every node rehearses before it is ready, which is the product's new default, so the load no longer meets cold nodes.
No run lost a write, or served a value that nobody had acknowledged. One refused a correction wrongly.

| Commit | Passed | Applied changes; answered reads | Failed, with the worst time |
|---|---|---|---|
| 3f6a8e7 | **77** | 22.6 million; 896,000 | `search-flood` 14.5 s, and `kill-` and `freeze-assembler --separate-roles` 13.7 and 9.7 s, all **from the acknowledgement**. No node answered the watchers for 8 to 15 s. `freeze-control-leader --wide` 7.5 s and `freeze-each-staging --wide` 5.5 s, for Kafka |
| a89740e | **80** | 21.8 million; 1,027,000 | `search-flood` 5.3 s, **from the acknowledgement**. `freeze-each-staging --wide` 10.1 s, for Kafka |
| d1bf6f5c | **80** | 21.3 million; 1,071,000 | `split --wide`: **a wrong answer**, below. `kill-search --wide` 6.3 s, **from the acknowledgement**, for three changes of a group that is looked up |
| 834171c0 | **82** | 22.5 million; 1,017,000 | None. The worst times were 3.6 s from an acknowledgement, and 3.7 s from a commit |
| 100cc25f, the final code | **81** | 21.9 million; 1,046,000 | None, but `kill-shard-leader --separate-roles` had not ended when the logs were taken. The worst times were 4.0 s from an acknowledgement, and 4.1 s from a commit |

The silences of the first pass were put down to long pages that waited for a turn after they had read the cut, and they were gone after 23c5fc9. In the second pass's Kafka failure,
no event arrived until the connector's frozen node woke, though it had been declared dead after 1.7 s. The logs do not show where its successor waited.
That pass's other 29 timed runs took at most 3.0 s from an acknowledgement, and 3.7 s from a connector's commit. One further run, of `freeze-each-staging --wide` on
25b8bcf, failed at 6.3 s on shared cores with a load average of 50.

**A correction did not cross a split** (fixed in 41070c3d). Under a fence from before the split it was answered `conflict` for every item that had moved, and the wrong value stayed.
A moved cell took the child's sequence as the time of its write. The bug was as old as corrections, and four earlier runs of corrections during splits had passed: only one id was between its fence and
its write at a switch. By hand it takes 15 s to show: 23 of 40 corrections were refused, and none after the fix. A live correction of a group that is owed or withdrawn still needs a fence from after the split.

**The check missed a worse one** (fixed in cda4a0ef). A shard that was split twice in quick succession could give its second child the first one's rows too, so that searches showed them twice, once stale.
It takes a shard that is split by itself for its size, a million items at the least. These runs only ask for splits.

Nothing was changed between the third pass and the fourth for the miss of `kill-search --wide`, which then took 3.6 s. So the fourth's pass is no proof of a cure: with 11 nodes, a database
and a broker on 8 cores, the margin depends on the machine.

The simulator passed 2,052 of 2,052 seeds on d1bf6f5c, and **2,320 of 2,322** others on 834171c0. On 100cc25f it passed 2,000 of 2,000, which did not include seed 801309. Seed 800520 (`ambush`, 7 nodes) stopped a node that read a closed store, which 100cc25f mends.
In seed 801309 (`random`, 5 nodes) one node still lacked the newest map 90 s after the faults had ended. One node's control store was damaged, and the only peer that could have given it a copy was behind it.
The two nodes that could have brought that peer up to date were waiting for the damaged one to witness their disks. That diagnosis proved wrong, and the fault is mended: see [repair-asks-one-donor](bugs/repair-asks-one-donor.md).

## The check of 0.5.0, which did not end

This was the first of three checks of 0.5.0. [The last](#the-last-check-of-050) has the runs nearest to the released code.

A model that wrote none of the code ran it, and then mended what it found. **No run lost an acknowledged write or served a wrong value, but a quarter of the list was not run.**
Builds and other tests shared the machine's 32 cores, mostly at a load average of 115 to 330. Timed runs had six of those cores, and had precedence on them only after the first 24 minutes.
Most untimed runs skipped the rehearsal. The code changed meanwhile, so the runs are of many builds from baaff20a on. [Only a few](#on-the-frozen-code) are of the frozen code.

### The new promises

| Promise | Judged by |
|---|---|
| An unmarked reply lacks no write of 5 s ago | Every fault run, and the second recorder below |
| Children and atomic writes show whole | `--workload children` and `sight` |
| Two hops, keys' filters, times of serving, erasure | `--workload sight`, which passed under seven faults. The second recorder has two hops too |
| A rolling upgrade loses nothing | `rolling-upgrade`, between two copies of one build. Only `RollingUpgradeTest` raises the level |
| A first load outlasts faults, also when one copy indexes it | The second recorder |
| A restore's job outlasts faults, and no answer comes before it is whole | The second recorder, from a local folder. Nodes that read S3 themselves were not struck |
| Earlier releases' folders and backups open whole | The second recorder, and `upgrade` |

### Fault runs, seed 41

The list has 90 runs: each of the 60 faults, and 30 more with other layouts, workloads or releases. By its last attempt, **58 passed, 7 failed, 3 did not end, and 22 were not run.**
The 79 attempts held 16.7 million applied changes and 1.6 million answered reads. These are all 21 that did not pass:

| Attempts | What happened | Later |
|---|---|---|
| `kill-shard-leader`, `freeze-connector`, `split` | 9.0, 6.1 and 6.1 s, on flooded cores | The first two passed on a later build with precedence |
| `freeze-shard-leader`, `freeze-assembler`, `kill-search` and `freeze-search` with `--separate-roles`; `kill-search --wide` | 5.6, 5.04, 6.0, 5.3 and 6.3 s, with 11 nodes on six cores. In the first and third, the worst change was acknowledged before the fault | Not run again |
| `failing-disk` | [A node stopped itself](bugs/failing-disk-breaks-compression.md), and changes took 18 s | Mended, and passed |
| `upgrade` from 0.4.0 and from 0.3.0 | The new `import` sent a key that the old cluster refused. In the second run the audit also changed an item, as below | Mended, and both passed |
| `kill-majority`, `kill-all`, `reboot-all`, `kill-control-leader --separate-roles` | A first, wrong mend of the check broke its restore. Nothing else was found | The first three were run again, and passed |
| `old-files` | Starved nodes kept electing, and the Java client gave up on 49 changes. The checker then blamed seven counters. By the history, each lay between its acknowledged and its sent adds | Passed with precedence |
| `rolling-upgrade`, `clock-jumps`, `crash-in-rebuild`, `restart-drained`, `wiped-disk` | Each had healed, and was stopped after 900 s without a verdict | The first and the last passed |

Not run were four runs with `--wide`, three timed ones with `sight` or `children`, `old-unseen-rebooted`, the four `-in-split`,
nine network faults, and `random-in-splits` under the usual workload.

The simulator passed **1,609 of 1,610** seeds from 900001 on, over all 18 scenarios. In seed 901125 of `one-down` on three nodes, the client's request was still open on the next round's victim when that lost power.
The client waited out its own timeout, and nothing had been acknowledged. So the scenario was at fault. It now strikes only when the victim has no timed request open, and other seeds run as before.
The fault checker now allows a counter any of the adds that the Java client gave up on, and does not count an update that ended in a conflict. Giving up still fails the run.

### On the frozen code

All of these ran on 1b645463, and passed. None judges freshness.

- `random`, `kill-all`, `reboot-all`, `wiped-disk`, `old-snapshot`, `old-unseen`, the three `damaged-`, `failing-store`, `crash-in-transfer`, and `upgrade` from 0.3.0. They are counted above.
- 131 more seeds from 910001 on, over all scenarios but `overload`.
- Three more runs of the second recorder: a first load that one copy indexes, and the upgrades from 0.1.0 and 0.4.0 after a kill.
- The programs of 0.4.0.

### Eighteen more runs

Another model then ran the 18 untimed faults that still had no pass, on `b050b0a1`, five or six at a time. They are not counted above.
Seventeen passed. **`crash-in-rebuild` failed,** since [two nodes' scores differed](bugs/scores-differ-at-a-switch.md). So 75 of the 90 runs have passed, 8 have failed, and 7 have not been run.
Untimed runs do not judge freshness. In eleven of these the worst change took over 5 s.

On ten cores that the fault runs left free, `late-after-first-load` was right, with 0.3 s at worst.

### Why the 5 s were missed on busy machines

In the two earlier failures of `kill-shard-leader`, the nodes had not rehearsed, and searches took over 3 s before the kill. The worst changes were those of the connector that had run on the killed node.
Two more runs of `freeze-connector` on flooded cores timed each step of PostgreSQL's takeover. It took 3.6 and 5.5 s to read again, and in the second run only 0.14 s of that was its own CPU.
It asks the control group about a dozen times, one after another, and each answer waits for starved loops. The first guess, that loading classes was the cost, was wrong. Asking less often would help, and was not built.

### The second recorder

The fault runs have about 11,000 items, which is too few for loaded tables, large segments or shortcuts of ranking. So a separate script, outside this repository, loads up to 400,000 items whose values are functions of their versions.
It kills, freezes and wipes nodes during the load, a second index, a split and a restore. It judges each reply, and in the end compares every item, and 450 or 1,050 searches, with a model or with an exhaustive search.

| Runs | Result |
|---|---|
| Five first loads of 160,000 to 400,000 items, with 10 to 14 faults each. One killed the only copy that was indexing | Passed |
| Folders and backups of 0.1.0 to 0.4.0, after a stop and after a kill under load, with 20,000 items | All eight passed |
| One with a planted loss | Failed, as it must |

The examples of 0.4.0, its Java client and 11 of its commands work against the new node. Two constructors and three routes are gone, and the changelog names them.

### Earlier finds

Of 251 cases, 240 were right at the start, and 237 of 250 that ended were right 85 minutes later. Nine no longer fit the product. Six of those have copies, which were right, and three reach no verdict.
`late-after-first-load` needs ten idle cores, and showed its bug in both passes, at 7.8 and 23 s. One case lacked its trigger in the first pass.
In the second, two ran out of time and were right on cores with precedence. One more looked for a setting on a page that no longer named it, and is right now that the page does.

### What it found

1. [An erasure missed an index that a node had lost](bugs/erasure-misses-a-lost-index.md), and was confirmed all the same.
2. [A resent dead letter restarted its connector](bugs/resent-letter-restarts-its-connector.md). It did so ten times in the first runs, and no promise showed it.
3. The stopped node and the refused import, above.
4. The check's restored cluster was meant to have no audit, but a restore applies the backup's own configuration. The audit could then rightly change an item between two reads that must agree.
   The check now turns it off before it opens that cluster.

### Other tests' changes, reviewed

| Change | Verdict |
|---|---|
| `LoadedTablesTest` flushes while it waits | As strict. It still fails with the bug planted |
| Calls leave their carrier; the earlier mends of erasure, pending groups, clocks, children's repair and restores' refusals | No fault was found by reading |
| The simulator's `Viewers`, the fault tests' `Nodes`, `GatewaysTest`, `KafkaReloadTest`, `RealDebeziumTest`, `CopyTargetTest`, `AdmissionTest`, `LargeSegmentsTest` | As strict |
| `WarmingTest` has no short times | It no longer goes through `Connecting.await` |
| `BacklogTest` | **Looser,** by an intended change: no write need commit while every voter's reads hang |
| `DebeziumTrial` | **Looser:** no random run lacks `connect`, and an old item's row needs its gap only by the end, not in the same reply |

## The second check of 0.5.0

Another model that wrote none of the code went on with the promises above. It added these:

| Promise | Judged by |
|---|---|
| A source is named until its first read of takedowns is known to be whole | A script that reads three nodes all the time |
| A reply that shows an old item's row names the owner's source | The same |
| Unmarked replies at one cut agree across a switch of index | The same, and `crash-in-rebuild` |
| Copies that rested during a first load end equal to staging, and erasure reaches them | The second recorder, and `kill-builder` |
| A backup in S3 that ends well is whole, whichever nodes were killed | The second recorder |

**No run lost a write or served a wrong value. One found stale replies without a mark, which is mended.** These runs are of builds from before the code was frozen.

### Fault runs before the freeze, seed 41

With `kill-builder`, the list has 91 runs. Of 40 attempts, **34 passed, 4 failed and 2 were stopped** to free their cores.
Timed runs had eight cores to themselves. The models that were changing the code made the 17 untimed runs of 12c682a6.

| Build | Passed |
|---|---|
| 12c682a6 | `crash-`, `freeze-` and `isolate-in-split`, `random-in-splits`, `old-unseen-rebooted`, `clock-jumps`, `restart-drained` and the nine network faults. Timed: `split`, 0.9 s at worst, and `kill-search --separate-roles`, 1.1 s |
| 62293493 | `kill-all`, `crash-in-rebuild`, `random --workload children` |
| 53c9c4d0 | `full-disk`, `kill-builder` |
| a5499a30 | `kill-all-in-split` |
| 5936e1ad | `rolling-upgrade`, `random-in-splits --workload children`; with `sight`, `kill-all`, `clock-jumps`, `slow-clock-and-kill`, `wiped-disk` and `crash-in-move`. Timed: `freeze-` and `kill-search --wide`, 2.1 and 2.5 s |
| 60b8ab11 | `search-flood`, 0.9 s |

| Did not pass | What happened | Later |
|---|---|---|
| `kill-all-in-split`, 12c682a6 | **13 replies lacked an overdue change, and were not marked.** A source that caught up lost its mark once staging had its backlog, before the cut did | Mended in 4a7d43db |
| `kill-all-in-split`, 53c9c4d0; `rolling-upgrade`, 62293493 | The check put up to six jobs on eight cores, which left a node 0.4 of a core. In the first the nodes kept electing, and the Java client gave up 21 times. In the second the cluster was not healthy in 120 s. No answer was wrong | Both passed with two jobs on those cores. Nothing in the product was changed for it |
| `random-in-splits --workload sight`, 5936e1ad | The machine's wall clock jumped by 16 s within 0.1 s of its monotonic clock, probably since the whole machine was paused. The cluster's time followed after 0.3 s. Until then, replies showed scheduled items as of the earlier time, and 45 were blamed for having no mark | Marks went by monotonic clocks alone, so they missed a pause that stopped those on every node. [Mended](bugs/suspended-machine-misses-marks.md) in d7f74bba |
| `kill-all --items 100000`, `upgrade` from 0.3.0 | Stopped on 5936e1ad | |

One of the other models also ran `search-flood` three times on four shared cores. It failed twice, at 6.3 and 5.2 s, and passed once.

The simulator passed 100 of 100 seeds of `random`, and the programs of 0.4.0 still work. Of the 29 earlier cases about Debezium, 27 were right on 53c9c4d0. One no longer fits the product.
The other waited in vain for a source with an unproven first read to be `running`, and is right since 878c27ef. The six copies of outdated cases were right, two of them after a first try that lacked a file.

### The second recorder and three scripts

| Runs | Result |
|---|---|
| Ten first loads of 60,000 or 100,000 items that one copy indexed, whose rows also replaced earlier rows. The builder, another copy or all nodes were killed during the load, at its end, or as the copies opened. Others met a wiped builder, a live write, an erasure, a split or a second index | Nine passed. The tenth found an erased word in the log, which the script had itself sent again after the erasure. Such a value [may stay](../docs/tasks/erasure.md#what-goes-and-what-stays). Without that write the same plan passed |
| Loads of 240,000 and 160,000 items, with a second index, a split, a restore and 12 or 14 faults | Passed |
| Four backups to SeaweedFS, under a kill of one node and of all, a frozen node and a frozen server; then a restore under faults | Passed |
| Six nodes, of which one ran a fifth of the time while another was struck | Passed. The hubs of a large fleet are left to the simulator |
| Takedowns that Debezium had yet to send to an empty, a quiet, a missing and an added topic, and bans; across a kill of all, a renamed source and a restore | In the two runs that ended, all 111,311 showings of such an item named its source. A first run's restore did not end in 180 s while a topic was missing. The second failed, since the script did not end a removed source's gap as the manual says. The third passed |
| An id that was used again behind a snapshot; across a freeze, a kill of all, a restore and a renamed source | All 10,253 replies with the old item's row were marked |
| Nine switches of analyzer on an idle cluster, with freezes and kills | 11,217 unmarked replies agreed at their cuts. A first try had a wrong setting |
| 30,000 odd lines and 2,500 searches, sent to builds with the earlier and the new parser and word splitter | No answer or record differed |

The scripts wrote Debezium's events themselves. They were not run on a build without the mends. No copy rested in the one restore in which that was counted.

So the three known issues give no unmarked wrong answer now. But in both of Debezium's cases the item or the row is still served, and a client must heed `stale_sources`.

### Changed tests, reviewed

| Change | Verdict |
|---|---|
| `one-down` waits until no timed request is open on its victim | As strict |
| A counter may hold an add that the Java client gave up on | As strict, since giving up still fails the run |
| The simulator's `Viewers`, `ModelDatabaseTest`, `DebeziumTrial`, `ReleasedLogsTest` | Stricter |
| `EmptyTakedownsTest`, `DebeziumChildrenTest`, `WarmingTest` | The rules changed. As strict |
| `KilledReleaseTest` expects a restored item to have its parent's present version | As strict. It is still one exact value |
| `TokenTest`; the fault runs' `Recorder` | As strict |
| `HubsTest` allows a range of new hubs, where it asked for one number | Looser at that step and tighter at the one before. It judges no answer |
| The promise of one ranking at one cut now excepts a change that needs no second index, such as a `weight` | **Narrower** |

## The last check of 0.5.0

Other models that wrote none of the product's code repeated the check after the last fixes.

### A check that was cut off: 54fc9b70, seed 7309

The machine was reset and the logs were lost, so only a note remains. It does not name the runs that passed. Of 56 runs, **54 passed, one failed and one had no verdict.**

| Run | What happened | Later |
|---|---|---|
| `upgrade` from 0.2.0 | **[Reads went back](bugs/upgrade-replays-staged-commits.md)** | Mended |
| `upgrade` from 0.1.0 | That release refused the test's configuration for its `audit_per_second` | For 0.1.0 alone, the test now leaves out the owner's lookup, which only reused ids need |

### The repeat: seed 1180

Of 26 runs, **21 passed, 3 failed and 2 were stopped without a verdict.** 40 of the 61 faults were left for [later](#on-the-final-code-seed-4219). No verdict showed a lost write, a wrong value or a read that went back.
The 24 runs that ended held 5.1 million applied changes and 489,000 answered reads.

The first build was 96e0c8c8 with the two commits that later landed as da995c75 and 76d225e6. So it has the mend of that upgrade, and the changes to the Raft transport after a store's copy (5e241f56),
to facets and to the clock of ages (d7f74bba). The second build was e30aa1a4. Later commits, among them those to Kafka's snapshots from 7856314d on, were in neither.

| Build | How it ran | Passed |
|---|---|---|
| The first | Two runs at a time on eight cores | `upgrade` from 0.3.0 and from 0.4.0 |
| The first | Mostly two at a time, and without the rehearsal | `wiped-disk`, `crash-in-transfer`, `old-snapshot`, `old-files`, `old-unseen`, `damaged-store`, `failing-store`, `kill-all`, `reboot-all`, `clock-jumps`, `crash-in-move`, `random`, `random-in-splits --workload sight` |
| e30aa1a4 | Alone on eight cores | `kill-all-in-split`. Timed: `kill-shard-leader`, `freeze-shard-leader`, `freeze-control-leader`, `kill-connector` and `freeze-search`, with 2.2 s at worst |

These are all the runs that did not pass. All were of the first build.

| Run | What happened |
|---|---|
| `upgrade` from 0.2.0, with seeds 7309 and 1180 | **Failed.** 3,212 and 3,459 times a reply lacked a connector's overdue change, and had no mark. The histories were judged again with every finding printed. All were replies of the 0.2.0 nodes, and the last ended 14 s before the new release started. `stale_sources` is new in 0.5.0, so the check asks of the old release what it never promised. The two runs shared eight cores, on which the old connectors fell over 10 s behind. No read went back, and no other promise broke |
| `upgrade` from 0.1.0, with the test's new configuration | **Failed.** One paging cursor of 0.1.0, for a search without words, got HTTP 400 after the upgrade, with the advice to start again. Such a cursor lacks the hash of its order that 0.2.0 added, so by the code every one is refused. The check excuses only cursors that are ordered by words. No other promise broke |
| `kill-all-in-split`, `lost-index` | Each had healed and restored its backup, and was stopped after 600 s by the script that started it. It was probably judging its history, which took the later `kill-all-in-split` over two minutes. On crowded cores they had needed 87 and 112 s to become healthy after their last fault. Both passed on later builds |

No failed run was repeated, and no rule of the check was changed. Another model judged the test's configuration for 0.1.0 [as strict](last-cases.md#changed-tests-by-reading).

### On the final code: seed 4219

The checking model ran 21 faults on 70dfe034, four at a time on eight cores each. **All 21 passed.** The machine was reset afterwards, so only a note of the verdicts remains.

| Kind | Passed |
|---|---|
| Network | `isolate-control-leader`, `isolate-shard-leader`, `mute-leader`, `deafen-leader`, `cut-one-link`, `cut-all-links`, `cut-links-in-turn`, `partition-in-election`, `partition-in-move`, `mute-in-move`, `deafen-in-move` |
| Sources | `kill-kafka`, `kill-postgres`, `lose-slot`, `freeze-connector` |
| Disks | `old-unseen-rebooted`, `damaged-log`, `damaged-index`, `lost-index` |
| Several nodes | `kill-majority`, `rolling-upgrade` (from the same build) |

### The other faults: seed 6127

The leading model, which did write product code, started the other 20 faults and five variants on 4c07964d. That commit has the product and the checker of 70dfe034.
Of these 25 runs, **20 passed and 5 failed, all five on time.** No verdict showed a lost write, a wrong value, a read that went back or a stale reply without its mark.

| How it ran | Passed |
|---|---|
| Four at a time, on eight cores each | `none`, `split`, `large-replies`, `freeze-each-staging`, `kill-control-leader`, `failing-disk`, `full-disk`, `kill-builder`, `rolling-restart`, `overload`, `slow-clock-and-kill`, `restart-drained`, `crash-`, `freeze-` and `isolate-in-split`, and `random` with the workloads `corrections`, `children` and `sweeps` |
| Two at a time, on 16 cores each | `freeze-search --wide`, `kill-assembler --separate-roles --tls` |

The five that failed ran four at a time too. The host had taken about 15% of the time that the machine wanted to run since its start.
To tell a slow machine from a slower product, each was run exactly once more, alone, with the same seed and again on eight cores.

| Run | Beside three others: **failed** | Alone: passed | Time that the host took in the second run |
|---|---|---|---|
| `freeze-assembler` | The worst change, from PostgreSQL, took **38.5 s** | 3.5 s | 2% |
| `kill-search` | **11.9 s** | 2.3 s | 18% |
| `kill-assembler` | **10.5 s** | 1.5 s | 11% |
| `search-flood` | **5.5 s** | 4.2 s | 9% |
| `crash-in-rebuild` | The second index did not serve alone **within 120 s**. The logs show its switch near the run's end | In time. The worst change took 9.4 s, which this fault does not judge | 2% |

So these failures depend on what else the machine runs. The host's share alone does not explain them, since `kill-search` passed at 18%. The runs also shared a disk, and perhaps physical cores. That was not measured.
Nothing was mended, and the second runs do not cancel the first.

One lead is left. In the failed `freeze-assembler`, the sound nodes refused searches for about ten seconds, mostly with `no search replica of shard 0 answered`, and named only the frozen node as slow. It was not traced why their own replicas did not answer.

### The simulator

On the first build, **2,009 of 2,010** seeds from 1180000 on passed. They covered every scenario but `overload`, `uneven` and `fleet`. All but 170 were of `random`, `snapshot`, `old-disk`, `power-cut`, `one-down` and `ambush`.

**Seed 1180981 of `old-disk` on three nodes failed** `served-exactly-at-the-cut`. A replay that printed the item's answers showed this order:

| Sequence | Change |
|---|---|
| 187 | A bulk row writes the group `quality` at version 3 |
| 333 | A bulk row writes the owner at version 11, and so overtakes a delete at version 10 |
| 415 | The row of `quality` comes again, and is answered `duplicate` |
| 449 | The delete arrives. It is answered `superseded`, and drops `quality`, which keeps 3 as its floor |

That is [the documented rule](../docs/reference/reusing-ids.md#writes-that-name-no-life), since the value was written while the owner's version was below the delete's.
But `LateDeletes` excuses only changes that were sent before the overtaking row was answered, so it takes the duplicate for a later write. By this reading the checker is wrong, and the product is right.
The checker was not changed, so that seed still fails on that build.

## The last check of 0.6.0

It is not whole, and little of it ran on the final code. Models that wrote no fix ran it, except where a row says otherwise. Most runs shared a machine whose load average was 100 or more, so they judge no times.

| Part | Build | Result |
|---|---|---|
| A recorder with its own checker, 11 runs on 1 to 8 nodes, 130 faults | `34df1c4d` | No lost write and no new wrong answer in 1.9 million lines. The checker caught 23 of 23 planted errors. Four bugs of full disks were found beside it. Three runs failed through the harness |
| The same, one run of 9 minutes | `0c1a4c68` | **Failed**: nine reads and one resend on full disks. Its runner, and then another model, found the checker wrong: a takedown or delete may pass throttled lines. The checker was not mended, nor the run repeated |
| All 383 known cases | `351cc0d6` | 370 right, among them all 35 of rank 1, and none showed its bug. [Thirteen gave no verdict](copies-of-cases.md): adapted copies of ten were right, and three were not checked |
| The 35 of rank 1 again | `f54681bc` | All right |
| Rolling upgrades from 0.5.0, with connectors, kills, a way back and the finish | `34df1c4d` | Two of five passed. Two showed [a bug](bugs/mixed-cluster-serves-held-delete.md). One had two 503s, late reads while Connect was dead, and two reads of a child whose delete Debezium had skipped |
| Two of those again | `0c1a4c68` | One passed. The other **failed** with 68 late reads, of at most 7.6 s, while Connect was killed. Neither had a wrong or failed read |
| From 0.4.0 with a full stop, and from backups of 0.4.0 and 0.5.0 | `34df1c4d` | The backups passed. The full stop had two 503s at a load average of 200, and passed a second run |
| The tutorial, with other ports | `34df1c4d` | Every command worked |

The leading model, which did write fixes, then ran these once each on `7c3775d8`, which has the final code. Each fault had eight cores of its own, beside up to three other runs.

| Run | Result |
|---|---|
| The five faults that had failed with seed 6127. The first four ran side by side | All passed |
| With seed 7351: `kill-all`, `kill-majority`, `kill-shard-leader`, `random`, `upgrade` from 0.5.0, and `freeze-with-requests` with TLS and without | All passed |
| `full-disk` | It did not start, since it was given no small disk |
| `bench --scenario all-at-once` | Passed. The slowest change took 1.1 s, and 99.4% of searches found the least found hot item |
| 2,000 seeds of the simulator's `random`, from 9200000 on | All kept every promise |

The rest of `freshet faults` was not run, and neither was 0.5.0 on starved cores. Folders and backups of 0.1.0 to 0.3.0 were opened only by the test suite.

## The check of 0.7.0

A model that wrote none of the features extended the testers' recorder, which is not part of this repository. All runs were on two to four crowded cores, so they judge no times.

| Promise | How it is judged |
|---|---|
| The four promises, `wait_for`, `max_lag_ms` and the marks hold for trees, merged lists and `/es` | Most searches and some gets go one of those ways at random, and are held against the same model as plain ones |
| Aggregations are read at the hits' cut | Each such search has buckets and sums, which must agree with its hits |
| Collections stay apart | The load runs in a second collection, while `default` gets the same ids at far higher versions, and a third is made and dropped |
| Shipped files are whole | Faults strike the middle and the end of a closed load. Nodes are emptied, and so copy stores and indexes as files |

| Build | Cluster | Faults | Lines | Reads | Result |
|---|---|---|---|---|---|
| `87f8398f` | 3 nodes, collections, PostgreSQL | 3: kill, freeze, emptied disk | 42,261 | 2,664 | No wrong answer |
| `2658138c` | 3 nodes, a closed load | 9, with an old disk, a split, a power cut and a kill of all | 74,327 | 6,910 | No wrong answer |
| `2658138c` | 3 commands with `--processes 2` | 7, of single nodes and of whole commands | 90,799 | 6,900 | No wrong answer |
| `2658138c` | 8 nodes, hubs and hedges | 6, with short freezes, a cut link and a partition | 93,927 | 7,257 | No wrong answer |
| `21fcf844` | 3 nodes, collections, PostgreSQL | 8, with a second index, an overload, a lost majority and a power cut of all | 236,402 | 7,852 | **Failed**: a refused atomic write applied a line when it came again after its item's delete. The run was not repeated |

The first and third runs also had [searches by words that failed on healthy nodes](bugs/word-search-waits-for-table-after-table.md).
Relays need over 40 search nodes, and were not covered. Neither were rehearsals, the ahead-of-time cache, keys or upgrades. No errors were planted to test the extended checker.

With the atomic write's fix, build `4292686a` kept every promise in 2,000 new seeds of the simulator on five nodes (73001 to 75000), and in 60 with collections on nine (from 74001).

Two builds, `e2f92bd8` and `c444e068`, also got copies of one folder of 90,000 items, the same changes and 1,600 random searches. One reply differed, and it said `provisional_scores`.

In a trial of the console in Chromium, a script chose the order and the victims of three faults in secret. The same model, which knew the three kinds, named the slow node, the stalled source and the flooded gateway from the page alone.
On that build the flood, of 25 times the usual rate, showed only in the chart and the table of nodes, under the verdict "Healthy". The stalled source's line did not say that its server had been silent.

## What it does not show

- The data is about 11,000 items in most runs, so copies and fan-outs are short. A kill in a transfer follows the log
  line that starts it, and may land just after its end.
- No run has more than 11 nodes, so the control leader's deputies, which begin at 33, are left to the simulator.
- Each client has at most 64 open requests, so the load falls somewhat while a node hangs.
- Runs on several machines have no connectors, since the test servers listen only on loopback.
- A stage of a split may be over before the blow that was aimed at it lands.
- With separate roles, the assembler or search node that is struck is drawn at random.
- `docs/internals/fault-tests.md` lists the features that this check leaves out.

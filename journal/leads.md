# Leads

Testers and fixers, all of them models, noted these by reading or saw them once. None has a case yet.

| Area | Suspected |
|---|---|
| Kafka | A delete that is unread in another partition ends the old item's groups only when it arrives. Inferring it earlier destroyed sound data |
| | A hole of one offset still passes for a transaction's marker, if the stored value has no record left to look for |
| | An early row of a reused id is kept only if both groups come from Debezium, and the delete is more than a lone tombstone |
| | `replay --as-new` of a late copy of an old `create` revives the item with its first values |
| | After a restart, an idle transactional `compact,delete` topic paused its source with a false warning of compaction |
| | A frozen broker delayed events by up to 22 s |
| | A delete without an id, or a truncation that awaits an operator, names its source in replies but closes nothing |
| | A cluster's first configuration, and an apply while the brokers do not answer, skip the refusal of compacted topics. Replies still name the source |
| | A stored padded id's takedown closes searches only at the next scan. That scan reads all of staging for each source, unpaced |
| | In a compressed MySQL transaction, a change can pass for a copy if the one before it was never staged |
| | In a random workload with placeholders and duplicates, 16 of 800 items were still wrong after two replays, each with a letter |
| | With `tables`, a late row of an unlisted table is under no truncation's floor |
| Reloads | A mark is a full change: about 23 µs of CPU a row, a notice in the feed, and a row in the next backup. A side key would avoid the last two |
| | A sweep scans shards in turn, and one consumer reloads a topic. Nothing above a million rows was run |
| | Restores in the middle of a first or a blocking snapshot, or of a repeated one to another number of shards, were reasoned through and not run |
| | No test shows that the end of a gap waits for the cut |
| PostgreSQL | A frozen primary delayed the promoted standby's commits by 32 to 47 s |
| | A log entry that has rewritten 8 MB may part two rows that can hide. After a table is replaced, a parent's pardon is not ordered with its items' rows |
| | One catch-up of 45 MB took 75 s |
| | A takedown that was only ever in an idle twin stands, with the source paused |
| | If a table is renamed and remapped during the upgrade's stop, its deletes under the old name are only withdrawals |
| | A source that is restored from an earlier release's backup may respell its ids unasked |
| Shards | Items that an earlier release let grow past their limit stay so |
| | With a node cut off, one fan-out took 9.0 s |
| | Parents' copies, and edits of groups that can hide, are never throttled for a search node's heap. A withdrawn row counts as a whole item for room |
| | A flood of new TLS connections was not run since accepts are paced by time |
| | On a node that is short of heap, 450 wide bans at once took 10.5 s to hide all their items |
| | A ban's token also waits for earlier fan-outs of its home shard. Bans in bulk rows get no precedence |
| | A change of configuration while an old model's values are cleared leaves the rest of them stored |
| | Each shard makes 2.5 read barriers a second to prove that it is current. Their cost on a fleet is not measured |
| Storage | `TermIndex.install` moves a whole merge on the writer, and each replica repeats the merges that follow a load |
| | `DirectReads` has never run on aarch64. No test shows that `CacheKeeper` changes what is evicted |
| | The loop still reads some links, debts, writers' windows and dead letters itself |
| Erasure | Once a tombstone's hiding group is cut, a source that sends the row again at the same version gets a conflict |
| Backups | A job reads every manifest of its folder on the control leader. No job has run on many machines |
| Upgrades | No real change of the index's files has gone through a level |
| Keys | Scores use the rarity of words in all items, whatever a key's filter |
| Children | The background audit once repaired an item's tags in `NormalisedSchemaTest`, and a restore once lost a second hop. Likely causes were mended, but neither was confirmed |
| | `audit --sources` takes minutes on a small schema with children |
| Faults | A PostgreSQL connector's takeover asks the control group about a dozen times in turn, which took 3.6 to 5.5 s on flooded cores |
| | With 11 nodes on six cores, five runs took 5.04 to 6.3 s |
| | Snappy's library is still unpacked at its first use, which a failing disk may break |
| Starts | A flood of searches on nodes that are still compiling took freshness to 1.2 to 1.6 s, where an earlier build had 0.8 s once |
| | A copy that is far behind starts over from files only while the cut moves, and a scan begins again under a new leader |
| Searches | A plain search costs about 20% more CPU since scoring changed, for a cause that was not found |
| | Vectors without topics cost about eight times a word search. A first facet or collapse takes 1 to 3 s at 7 million items |
| | The largest query that is allowed takes up to 0.8 s cold, and is stemmed on the gateway's loop |
| | With a frozen node, the first searches with `partial` and a timeout under 60 ms got 503 |
| Imports | The first row whose language is `id`, and whose own id is a word after numbers, is taken for a header if the next row gives no clue |
| | CSV with quotes escaped by backslashes is refused, with wrong advice |
| Lookups | With 20 hanging ids after a rate-limited burst, only 947 of 980 sound ids were paid in 80 s |
| Cluster | An emptied sole seed that no member reaches in its first 10 s founds a second cluster. It cannot be told from a first start |
| | Empty nodes whose founders are all founders of another cluster join that one, since they look like its wiped nodes |
| Restores | A backup of 0.2.0 restores the stream values that hide nothing as bulk rows, so other content at the same version wins |
| | An item whose link was emptied lacks the linked group after a restore, where it had one with no fields |
| | A debt that is never paid, of the link of an item that has its owner's value, keeps a restored cluster closed until `--open-early` |
| | A backup that is taken during an approved sweep does not hold the approval. The `sweep-` letters of 0.3.0 do not keep a restored cluster closed |
| | A removed source's dead letters are in backups, but cannot be listed |

## From the testers of 0.6.0

These were read in the code, unless a run is named.

| Part | Lead |
|---|---|
| Lives | The types still allow a change to drop its life |
| Versions | After a group moves from PostgreSQL to a topic, events may lose in silence if their versions have three or four parts, and it holds children or the configuration has changed again. So may those of a new `paths.version` with lower values |
| Commands | `PUT /v1/copies` was answered 200 after a pause of 1.2 s that seems to have begun while the node was already handling it (seen once, in `LateRequestsTest`, which now waits until the node has stopped). Whether it took effect before or after the pause is not known. A revision that is asked of a 0.5.0 node is missing, so the command goes without one. A question that comes again in the same words has the same revision. A pause just before `resume` reads its question is not noticed |
| Kafka | A mirror that stamps records anew may let an old snapshot end a gap |
| Debezium | With lives, [two moves of a reused id](bugs/two-moves-in-backlog-erase-other-groups.md) may still end its other groups. An owner's delete that waits in `MovedRows` while its table is truncated leaves the item withdrawn and not deleted, so its values stay stored (seen in a test). Blocks whose keys collided under 0.5.0 get no doubt at the finish. One run with exactly-once Connect stalled, marked, after a broker froze |
| Encodings | A forwarded key GUID that the registry lacks keeps its header. Proof of a key's schema is kept only in memory, and a refusal is not cached |
| Lookups | A hot item is asked about again every 300 ms, though nothing new was announced. The audit does not resend a throttled announcement |
| MariaDB | If a versioned table's key lacks the period's end, compaction keeps its history row and takes the living one. Only the stream's reader skips history rows: a sweep's scan, a replay and a lent partition do not. A `BIGINT UNSIGNED` id above 2^63 is served as a negative number, and rows that a swapped table lacks stay served (both seen). A failed task of Debezium's leaves replies unmarked (seen) |
| Upgrades | A key that 0.5.0 made gets no recorded meaning if its field is retyped through a 0.5.0 node. `sources resume` of a first read may do nothing in a mixed cluster |
| The feed | Adding or moving `serve` gives no item again |

These fixes are known to be partial, and what remains has no test:

- After a lookup's reload, an item whose link a child holds is served until the lookup answers. An unfenced import still withdraws later bulk rows that reported no job.
- A compacted delete that cannot be traced, and a failover of MariaDB that loses changes, only mark replies. A table that is added to a connector before any change, and before Freshet first looks, seems empty.

These checks were changed with the fixes of 0.6.0, and models that wrote no fix read them. Most of those that they found looser [are strict again](strict-checks.md). These are left:

- `DebeziumTrial` lets any change of a verdict behind a snapshot hide its item at once, and does not ask whether the snapshot had changed that row.
- The simulator does not require that a banned link is inherited, though it does require that of an expiry. `AnyOrderTest` requires both. `LoneSources` no longer runs at level 3.
- One case of `KeptToHideTest` is narrower, and the class is stricter.
- As strict: `SourceGapsTest`, `KafkaReloadTest`, `TwoCopiesTest`, `RollingUpgradeTest`, `AuditTest`, `StaleRepliesTest`, `SystemRuntimeTest` and the checker of `freshet faults`.

## A check that is looser than in 0.3.0

It followed an intended change of behaviour, and a model that did not write it found it looser.

- `PlantedDamageTest` lets queries fail while every copy of a shard is damaged. The check of 0.3.0 demanded answers from copies that were known to be wrong.

## Checks that are looser than the promises

- `EarlierGateway` stands in for 0.3.0 with today's binary rows.
- `BansTest` waits 3 s for handovers in one case, since a new leader forgets that its shard was late.
- Two cases of `RoomTest` now use atomic writes. Plain writes no longer keep a release together with its item's next row.
- The simulator believes a refusal's own claim that its version was once answered `deleted`.
- The check of unmarked stale replies does not cover fan-outs, and the simulator lacks it.

## Not tried

Unclean elections in Kafka; a hung disk in `freshet faults`; fan-outs on a full disk; more than 48 nodes on one machine; the console with keys;
large messages or TLS through a node that carries an assembler's.

## From the fixes of lookups

- A change of configuration or a split makes a new `Pause` and `Budget`, so a `Retry-After` is forgotten.
- While 256 parents spread, `ParentSpreader.openLiveParents` takes a parent that a bulk job announced for a live one.
- On saturated cores, `all-at-once` twice went on with its bulk job while live changes fell 39 s or more behind.

## Later leads

These come from reading, unless they say that they were seen.

| Area | Lead |
|---|---|
| Snapshots | If a signal is the first change that PostgreSQL's connector streams, its blocking snapshot looks like a start, and closes searches until it is swept (seen) |
| Lives | A restore can change whether a new item is hidden while it owes its first link ([seen once](shuffled-histories.md#what-it-found-in-the-new-rules)) |
| Suggestions | Each shard sends four spellings, so the best of all may be missed |
| Faults | After a clean failover of PostgreSQL amid other faults, the source was not seen running for three minutes (seen once) |
| Full disks | With about 105 MiB free, a parent's ban hides its items, but its token does not complete (seen). Revoking a key may fail while the control group's disks are full. `LogCleaner` seems to move damaged records unchecked |
| Children | A child's key that changes its numeric scale, or gains a time zone, doubles children until a snapshot, in marked replies (seen) |
| Encodings | An event of a known schema waits for the registry if an unknown one follows it in the same poll (seen once). An unset `optional` field, or Avro's null, beside its successor empties the field |
| Compaction | A compacted topic with `life` only in the owner's source is accepted, and later closes searches (seen once) |
| MariaDB | A plain table that uses the year 2038 for "never" gets a dead letter when only that column changes. Replaying a versioned table's dead-lettered delete revives the row (each seen once) |
| Credentials | A host that is not ASCII gets a broken name, and `fe80::1%eth0` an unexpected error (both seen) |

## From the fixes of 0.7.0

Their authors and their testers, all of them models, noted these. They come from reading, unless they say that they were seen. The design entries list further limits.

| Area | Lead |
|---|---|
| The comparison | The ids of 10 million rows take 66 to 123 s on one node (seen), so 900 million would take hours, not five minutes. It has not run on several nodes, with Avro, Protobuf or vectors, or against a MySQL replica |
| | `LateEvents` may miss a partition that is lent to another node at the moment of a repair |
| | A block was once falsely reported as staying hidden, for 36 s after a crash of Connect (seen). `status` shows only one of a group's several sources. `restore` asks for a reload while the comparison is about to end that gap |
| | `DebeziumTrial` says `unchecked: true`, so its faults never meet a comparison |
| Debezium | Not every listed setting has a real test: TLS, SASL, registries, exactly-once, and some modes of snapshots and times are listed from their definitions. A task that shows as running while it retries its database marks nothing until the comparison is overdue, if the login is to a replica or cannot see MySQL's threads |
| | Without `provide.transaction.metadata`, a stall of over a second inside a transaction can show a new item before its takedown. An item that arrives after a takedown in another case shows for up to 200 ms |
| | Inserts that another table can hide, and most events of tables whose key is not just the id, are no longer spread over several readers. Nobody has timed their backlogs |
| | No older inference was deleted, since sources without `database` still need them. `ConnectOutages` and `TaskWatch` both poll Connect |
| | Where a group has a lookup and ids that ignore case, releasing the hold for a spelling also ends the wait for the lookup |
| Unreadable events | An event that leaves out the link to a parent who is not banned drops that link, so a later ban misses the item. A truncation of an unlisted table only asks. A delete can become final before its unreadable insert comes through another partition |
| | `OutdatedLetters.completed` may let a truncated row stay if a replay races with the id's next item |
| Full disks | With Kafka, an earlier edit can show a held item again until its takedown is staged: after a restart, in a lent partition, or past 100,000 waiting takedowns. Topics of children get no read-ahead |
| The write rules | A delete still cuts values in its own step, and `Lives`, `QuotedLives`, `Inheritance` and `EarlyRows` remain. With named lives, an inherited link of a child binds again once the new item's only linking child is removed |
| Pairing | `RandomRebootsTest` cuts no link for a minute, so its pairings are never one-sided. After a one-sided one, a node may stay bound to a partner that was moved away, and need `vouch`. Pairing has not run beside a split |
| Recovery | It has not run beside Debezium, a compacted topic or a restore. Without a surviving member, the record of how ids are spelled is lost. With five copies its message says "of three members" |
| Benchmark | `bench` once stopped at its start, because `taskset` failed on a process id that had just ended (seen) |
| The audit | A background audit's repair is counted only after its write. If the shard gets another leader just then, `status` shows no repair |
| Second indexes | A busy leader can miss the shared scan, and then scans alone after 30 s |
| Checks | `BusyHostsTest`, which runs only with all faults, was not run after its hosts got skewed clocks. Seed 1 may now miss its median of under 50 ms. Two timed cases of the testers took 9 and 14 s on crowded cores, and were not run again on idle ones |

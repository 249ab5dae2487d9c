# Making loosened checks strict again

Some fixes of 0.6.0 changed a test along with the product, and models that read those changes found them looser. A model that wrote none of them went through the list.
Where the product had changed on purpose, the old check could not come back, so the new behaviour is pinned instead.

| Check | What was loose | What it asks now |
|---|---|---|
| `Caller.write` | It resent every line that came too fast for the index, without a bound | A request of up to 100 lines and 64 KiB is sent once, since the smallest window takes that. A larger one is resent for at most a minute |
| `TracedUse` | It updated its refused rows once more, to avoid a bug | The update is gone |
| `SameRankingTest` | Its set-up could resend after `unavailable` | Every line must be `applied`. It had failed so only at a load average above 100 |
| `kill-builder` | Nothing proved that a load was under way | The cluster must answer more bulk rows just before the kill, and again after the restart |
| `BacklogTest` | No write had to commit while the members' reads hung | A write must commit while the reads of two of three members hang, once the third has returned. If all living voters have a backlog, the shard waits [on purpose](bugs/new-leader-stalls-on-backlog.md) |
| `CompactedTopicTest` | A delete that cannot be traced named the source, where it had closed searches | The source must stay named across a restart, and searches must stay open. Closing was [undone on purpose](bugs/compacted-deletes-only-mark-replies.md) |
| `DebeziumTrial` | A row behind a snapshot could be withheld at once | A group may be pending only once its change has waited the manual's three seconds, unless that is a delete |
| The simulator's schema | It had no `serve`, and nothing required that anything is inherited | One version in seven has expired. A settled item without a value of its own must have the expiry of the highest value that staging heard of |

## `LateDeletes`

This one was too strict. A delete that loses to a bulk row still ends the values from before that row. The checker took a later `duplicate` of such a value for a new write, and failed seed 1180981 of `old-disk` in 0.5.0.

An earlier try dated every duplicate by its first copy, and was dropped because it excused more. Now a duplicate is excused only if both of these hold:

- An equal line, live or bulk as it is, was sent before the overtaking row was answered, and may have applied.
- The duplicate was sent before the delete was answered. After that, it could not have found the value.

`LateDeletesTest` has the seed's order, and one order for each condition. The seed itself gives another run on today's code.

## The checks that 0.7.0 changed

A model that wrote none of these changes read each test and checker that has lost lines since 0.6.0. It judged them by reading, and broke no code to see them fail.

Three were looser.

| Check | What was loose | Now |
|---|---|---|
| `StandInConnect` | Its connector now always runs. So 30 seconds of silence could end the wait in three tests of `DebeziumSnapshotsTest`, which are about other proofs | Strict again: they stop the task first |
| `VersionUnitsTest`, moved to `FormerTablesTest` | Two tests became one. That lost a topic's version just below the table's, and one of a single part under 0.6.0's rules | Strict again: both are back, under both editions |
| `orders/Trial.leavesADoubt`, which is new | After an upgrade, an item with a looked-up link may stay hidden. Its first form excused only a child's link | It stays so, since a floor of 0.6.0 does not say what left it. Nothing may be served wrongly |

The others hold.

| Verdict | Checks |
|---|---|
| Stricter | `Caller.write`, `TracedUse`, `SameRankingTest`, `kill-builder`, `BacklogTest`, `CompactedTopicTest`, `JudgedReads` and `ChangesBehindRows`, the simulator's `Checker` and `Schema`, and `SimulationTest` with its new scenario |
| As strict | `KeptToHideTest`, `LivesTest` and `SqlLookupTest` read the same values from their new place. `ChangeWriterTest` still fills the pool, now in a forced order. `ConfiguringTest` still compares the whole configuration. The steady streams of the simulator keep their old values |
| Only set-up or signatures | `StaysHiddenTest`, `DiskProofTest`, `TestCluster`, `KeysTest`, `RowValuesTest`, `CapturedMySql`, `SourceGapsTest`, and the other changed files of `faults` and `simulate` |
| Changed with its rule | `EventsTest` and `KafkaTruncationTest` (a value in question is withheld), `DeadLetterTest` (the prefix), `EmptyTakedownsTest` (a live write is refused), `SchemaRegistryTest` (a dropped column is a letter), `ColumnTypesTest` (`--null`), `RealDebeziumTest` (one more finding), `LivenessTest` (the nodes never change, and the map has exactly two more versions) |
| Deleted with its code | One test each of `KeyDriftTest` and `KafkaTruncationTest`, both for the level of 0.5.0 |
| Excuses more, with reason | `LateDeletes`, under the two conditions above. `ScriptCheck` accepts an erased ruling, but only after a recovery, which no earlier fault has |

`unchecked: true` was added to the Debezium sources of `DebeziumTrial`, `EmptyTakedownsTest`, `RestoreTest`, `StaleRepliesTest`, `TracedUse` and `SpreadReadingTest`. They ask what they asked before.
But so the random trial never runs a source with `database`, which is now the usual kind.

The trial failed twice that day, and both times the product was wrong: [once](bugs/delete-of-harmless-verdict-hides-new-item.md) by hiding an item, and [once](bugs/truncated-row-waits-for-next-item.md) by serving a truncated row.

## A reading of all changes since 0.6.0

A model that wrote none of them read the eight fault tests, checkers and timers that lost most lines, the latest changes of other tests, and the guarantees, at `9d9d7e83`. It ran nothing.
`TwoCopiesTest`, `SimulationTest`, `CopyableIndexes`, `Measurement` and `FaultsCommand` are as strict as they were. `Probes` has the same conditions, but reads a flood's freshness lower. These four were weaker, and have been mended.

| Where | What was weaker | Now |
|---|---|---|
| The promise about API keys | A node that had been cut off for over five minutes took a revoked key for `recover` too, and not only for status, metrics and `vouch` | [Only the admin key of its credentials](bugs/revoked-key-runs-recovery.md) may recover there. That one key is still an exception, if it was itself revoked unheard |
| `BatchTest` | Its wait for answers that must not come fell from 500 to 150 ms, since a stuck batch is now made again after about 300. No test kept the later attempts' cuts unconfirmed | A case confirms no read ever, by refusal or by silence, with and without a hub. Every search must fail and blame the cut |
| `Inheritance.isLeftOf` | It accepted a dropped link without checking that its parent was harmless | The parent must have had a version that does not ban, from the one that was acknowledged before the value was first sent, to the last one sent |
| `UnevenScript` | Relays now begin above 40 nodes to ask, so at 75 nodes it freezes a replica and no relay. The relay's case ran only with all faults | `UnevenFleetTest` runs 123 nodes by default, and requires that a relay was frozen. It took 224 s on four busy cores |

The new case of `BatchTest` found two things. The fake's plain read ignored the confirmation, so later attempts were answered. And a search that waited for a stuck hub blamed only the replicas.
A hub does not say what it waits for, so that message now names both causes. Without a hub, the test asks for the exact one.

To try the check of inherited links, `Raising` was made to drop a banned parent's link too. The check failed 26 of 80 seeds on three nodes. On the real code it failed none of 258 seeds of five scenarios.

One of those seeds, 10 of `chains` on three nodes, failed `converges`, and that check was wrong. It read the heads once, and then wanted a view at exactly those, although a split had moved shard 0's head since.
A replica that lacks such a view must now have one at the present heads. The seed then ends after 32 simulated seconds. No other model has checked this change yet.

## Two failures on a crowded machine

| Test | Cause | What was done |
|---|---|---|
| `FaultsTest`, the lost control group | [`recover` met a shard between two leaders](bugs/recovery-refused-during-election.md), and did not ask again | The product is fixed, and the test is the same |
| `ProcessesTest`, `duplicate` for a first write | Its log shows shard 0 changing leader, then 3.5 s of silence, and one node taking over the control group and two shards. `WriteSender` sends a write again if its leader is silent for 600 ms beyond the wait for admission, and the copy is a `duplicate` | Nothing. The write was stored once |
| `ProcessesTest`, `unavailable` | Its logs are gone. `LeaderRouter` gives up after 4 s without a leader, which a slightly longer stall would cause | Nothing. That is the documented answer |

The causes of the last two come from the log and the code, and were not reproduced. Both need nodes that stand still for seconds, and a test that accepted either answer would be looser, so it stays as it is.

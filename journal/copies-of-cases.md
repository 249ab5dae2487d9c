# Cases that needed a copy

A fix can leave a tester's script without a verdict. These were run as copies.

| Case | The copy's change |
|---|---|
| `woken-node-lifts-later-takedowns` | The command now passes a frozen node by, so the copy sends the bare request to that node and stays connected. A model that wrote no fix judged it as strict, and saw it show the bug on 0.5.0 |
| `rollback-of-field-loses-debezium-takedown`, `reread-after-rollback-is-unmarked`, `rollback-from-postgres-drops-kafka-events` | The rollback has the yes that its refusal names |
| `added-topic-never-read`, `restore-uses-stale-kafka-checkpoint` | Adds `--yes` |
| `debezium-reinserted-takedown-lost` | Adds `sources resume` |
| `snapshot-ends-the-gap-in-its-own-middle` | Adds `accept-gap` |
| `rollback-of-derived-group-opens-key-filter` | Accepts 403 for the old key. A model that wrote no fix found that too loose, and its own copy, which also needs the labels back and a new key to work, is right |
| `restore-after-unclean-election-skips-takedowns` | Adds `--open-early`. Nobody has checked this copy |
| `naming-a-life-unmarks-old-items-values` | Upgrades from 0.5.0, sees the finish refused, names lives, and needs the old value gone. Nobody has checked this copy |

`LivesModelTest` now predicts which puts without a life are `invalid`. A model that wrote no fix judged it as strict.

## For 0.7.0

| Case | The copy's change |
|---|---|
| Every case with a Debezium source | Adds `unchecked: true`, as the refusal names. The cases with real Debezium can instead be given a `database` login |
| `dropped-mysql-table-keeps-its-rows` | Needs the login |
| `two-tables-with-equal-ids-overwrite` | The refusal that asks for `shared_ids` counts as right, and the control says `shared_ids: false` |
| `lost-control-majority-strands-data` | Runs `freshet recover --yes` in place of `freshet vouch` |
| `replay-drops-deletes`, `replayed-tombstone-kills-newer-item` | They do not wait for the state `running` while a letter names no item, since the source is then `paused` |
| `known-equal-row-inserted-again-keeps-old-values`, `known-reused-id-around-snapshot-keeps-old-values`, `naming-a-life-unmarks-old-items-values`, `mysql-reinsert-loses-other-groups` | They add a group beside an owner without lives, which is now refused. So they do that on 0.6.0, and then upgrade. `debezium-resent-delete` has the same set-up, and no copy |

The models that wrote the fixes made these copies. No other has checked the last four rows.

## Cases without a verdict

One run of all 383 scripts, on builds from the middle of the work on 0.6.0, gave 369 right and none that showed its bug. Besides five of those above, these gave no verdict, and have no copy yet.

| Case | Why |
|---|---|
| `debezium-resent-delete`, `reread-of-lone-tombstone-kills-newer-item`, `mysql-reinsert-loses-other-groups`, `known-equal-row-inserted-again-keeps-old-values`, `known-reused-id-around-snapshot-keeps-old-values` | The node does not start. In the last, that is the refusal of an owner without lives; the others' logs were not read |
| `mysql-resent-delete-hides-item` | Searches wait for a first read |
| `one-damaged-record-drops-every-copy` | It waits for a lone builder, which no longer exists |
| `snapshot-starts-over-for-ever`, `late-after-first-load` | Too few idle cores |

A model that wrote none of 0.7.0's eight changed copies has read them, and found their final checks unchanged. `rollback-refused-during-upgrade` now needs a copy too, which patches the launcher's new class path.
On successive builds of 0.7.0, 229 cases ran, and 219 were right. Two of the others are refusals that are the fix, and two show their bug only with `unchecked: true`. `joining-by-the-page` ended at once, for a reason that nobody has looked at.
That script is not among the testers' cases, and could not be found again.

## The rest of the cases on 0.7.0

All 289 cases of these folders then ran, and **282 were right**: `answers`, `disks`, `fetching`, `history`, `inputs`, `known`, `limits`, `members`, `newcomer`, `operator`, `ordinary`, `overload`, `platform`, `postgres`, `record`, `replication`, `reports`, `schema`, `search`, `storage`, `upkeep` and `writes`.
The first 130 ran on `e2f92bd8`, and the others on `87f8398f` or `2658138c`, without rehearsals or the optimising compiler. Three to five ran at once on four crowded cores. Which folders the earlier 229 came from was not recorded, and the other eight folders did not run this time.

| Case | Result |
|---|---|
| `long-texts-on-new-nodes-are-late`, `search-flood-on-new-connections` | Said "BUG", for waits of 13.9 and 9.0 s. They judge times and need idle cores, on which they were not run |
| `snapshot-starts-over-for-ever`, `late-after-first-load`, `second-index-exhausts-heap` | No verdict. The first two said that they lack cores, and the last could not fill its node |
| `upgrade-keeps-stale-split-copies`, `older-release-wipes-cluster` | No verdict, since release 0.2.0 had not been built |

These were right as copies, whose final checks are unchanged. No other model has read them.

| Case | The copy's change |
|---|---|
| Eleven with a Debezium source | Add `unchecked: true` |
| `old-export-beats-stream-timed-in-millis` | Also waits until the first read of the takedowns has opened gets |
| `rollback-refused-during-upgrade` | Patches the launcher's new class path, and gives its stand-in for `Release` the new constants |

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
About 210 have not run, among them all of `writes`, `postgres`, `history` and `schema`.

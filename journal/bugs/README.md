# Bugs

One file for each bug: who found it, how it showed, its cause, its fix or attempt, its test and its cost.
Rank 1 is a loss, a served takedown or a lasting outage by plain use or an ordinary fault. Rank 2 is any other loss, wrong answer, crash or hang. Rank 3 is a late answer, a false alarm or a narrow refusal.

## Open

| Rank | Bug | What happens | Its test, which is expected to fail |
|---|---|---|---|
| 3 | [starved-node-delays-connectors](starved-node-delays-connectors.md) | When the node that ran a connector was left a ninth of a core, the connector's changes took up to 31 s to become searchable. None was lost. | Its file names it |
| 3 | [founding-waits-for-old-disk](founding-waits-for-old-disk.md) | A new shard never gets a leader if its first founder loses its replica just as it founds the shard's group. Nothing is lost, since the shard has taken no write. | Its file names it |

## Limits

| Rank | Bug | What happened |
|---|---|---|
| 2 | [joined-csv-header-among-word-ids](joined-csv-header-among-word-ids.md) | In joined CSV files, a later header that shares only the id's name and moves or respells it, such as `verdict,id` after ids that are words, is imported as a row, and the rows below it are misread. |

## Fixed

| Rank | Bug | What happened |
|---|---|---|
| 1 | [aborted-transaction-ends-first-read](aborted-transaction-ends-first-read.md) | A crash of an exactly-once Connect ended a first read. |
| 1 | [added-partition-revives-deleted-rows](added-partition-revives-deleted-rows.md) | On a Debezium topic that had been given more partitions, deleted rows were served for good. |
| 1 | [added-topic-never-read](added-topic-never-read.md) | A topic that was added to a Kafka source was never read. |
| 1 | [aged-owner-topic-serves-a-fraction](aged-owner-topic-serves-a-fraction.md) | A new cluster on a topic of Debezium's that retention had cut served 2 of 1,000 items, and called itself healthy. |
| 1 | [altered-child-table-loses-changes](altered-child-table-loses-changes.md) | After `ALTER COLUMN TYPE` on a child table under load, its changes from around that moment are missing until the new snapshot has ended, and a deleted block then stays. |
| 1 | [announced-delete-drops-announced-ban](announced-delete-drops-announced-ban.md) | A ban or a takedown that was announced and never read was lost when its row's delete followed, in every ordinary order of events. |
| 1 | [announcement-swallows-ban](announcement-swallows-ban.md) | With `serve_stale`, a creator's ban that was followed at once by an announcement never reached its items. |
| 1 | [audit-of-lagging-replica-revives-swept-item](audit-of-lagging-replica-revives-swept-item.md) | The audit brought back for good an item that a complete import had withdrawn. |
| 1 | [background-audit-kills-idle-node](background-audit-kills-idle-node.md) | After a restart, the background audit ran an idle node with large items out of heap, at every start. |
| 1 | [backup-after-move-cannot-be-restored](backup-after-move-cannot-be-restored.md) | A backup that was taken after a Debezium source's database had moved could not be restored. |
| 1 | [backup-succeeds-on-missing-base](backup-succeeds-on-missing-base.md) | `backup` went on reporting success when a file that it builds on was gone. |
| 1 | [bad-byte-wedges](bad-byte-wedges.md) | One byte that has no UTF-8 form, in any column of a mapped table, stopped the source for good. |
| 1 | [bad-sector-in-log-stops-node](bad-sector-in-log-stops-node.md) | One unreadable sector in the log kept a node from ever starting, where wrong bytes in the same sector healed. |
| 1 | [bad-sector-never-heals](bad-sector-never-heals.md) | One unreadable sector in a store was never healed: each copy from a peer was abandoned, and the replica flapped every second. |
| 1 | [ban-starved-by-later-parent-writes](ban-starved-by-later-parent-writes.md) | A ban did not reach a large creator's items for as long as the creator's row went on changing. |
| 1 | [batch-of-adds-kills-all-nodes](batch-of-adds-kills-all-nodes.md) | One request of small `add` lines beside a 150 KB value ran every replica out of heap, again at each restart. |
| 1 | [batch-upsert-closes-searches](batch-upsert-closes-searches.md) | One statement of MySQL or MariaDB that made the same change to a row twice closed all searches. |
| 1 | [cascaded-id-leaves-takedown-behind](cascaded-id-leaves-takedown-behind.md) | On MariaDB, an item whose id was updated lost its takedown if that followed by `ON UPDATE CASCADE`, though the table was accepted as right. |
| 1 | [changed-id-leaves-old-item-served](changed-id-leaves-old-item-served.md) | With the id outside the key and no old rows, an update of the id left the old item served for good. |
| 1 | [changes-end-first-read-early](changes-end-first-read-early.md) | If an incremental snapshot filled a topic of takedowns, streamed changes ended its first read early. Taken-down items were then served in unmarked replies. |
| 1 | [changes-kept-from-debezium-stay-unnoticed](changes-kept-from-debezium-stay-unnoticed.md) | A takedown or a delete that never reached Debezium's topic stayed served, in unmarked replies. |
| 1 | [child-keys-of-two-tables-collide](child-keys-of-two-tables-collide.md) | Children of two tables with equal keys overwrote each other, which lifted a block. |
| 1 | [child-row-before-creation](child-row-before-creation.md) | Under a reused id, another table's row was dropped if it was written before the owner's, even in the same transaction. |
| 1 | [children-are-dead-letters-during-upgrade](children-are-dead-letters-during-upgrade.md) | Every event of a Debezium child table became a dead letter, if its source had started on 0.6.0 before `upgrade finish`. |
| 1 | [column-to-array-wedges](column-to-array-wedges.md) | Changing a column from text to text[] stopped the source for good. |
| 1 | [compaction-closes-first-load](compaction-closes-first-load.md) | A new cluster with two Debezium sources of the owner on compacted topics never opened. No release had this. |
| 1 | [complete-import-beside-debezium-ends-gap-unread](complete-import-beside-debezium-ends-gap-unread.md) | A complete import ended Debezium's gap though every row lost, and the lost takedown was served. An old export with high versions also lifted takedowns. |
| 1 | [compressed-backlog-kills-every-node](compressed-backlog-kills-every-node.md) | A backlog of large, well compressed Kafka events exhausted the heap of one node after another. |
| 1 | [connector-stays-on-node-with-bad-disk](connector-stays-on-node-with-bad-disk.md) | One full or hanging disk stopped a whole PostgreSQL source, and its takedowns. |
| 1 | [copy-needs-room-for-two-stores](copy-needs-room-for-two-stores.md) | A node whose disk was half full never caught up after a restart: each copy filled the disk, was thrown away, and began again. |
| 1 | [correction-serves-deleted-item](correction-serves-deleted-item.md) | After a corrected import, an item that the stream had deleted was served with the file's older row. |
| 1 | [csv-json-list-becomes-one-keyword](csv-json-list-becomes-one-keyword.md) | In CSV, a JSON list was taken for one keyword unless it began with `["`, so a blocked item was served. |
| 1 | [cut-after-recovery-is-shut-out](cut-after-recovery-is-shut-out.md) | After `freshet recover`, a cut that began anew was never readable, so a new collection answered no search, and a split to a 33rd shard would have stopped all searches. |
| 1 | [cut-link-lifts-room-limits](cut-link-lifts-room-limits.md) | With the link cut between a shard's leader and its only search node, writes were taken with no regard to that node's heap. |
| 1 | [cut-link-to-assembler](cut-link-to-assembler.md) | With separate assemblers, one cut link stopped a shard's changes from becoming searchable. |
| 1 | [cut-link-to-control-leader](cut-link-to-control-leader.md) | One cut link, to the control leader, stopped a shard's changes from ever becoming searchable. |
| 1 | [debezium-changed-id-leaves-old-item](debezium-changed-id-leaves-old-item.md) | A Debezium update that changed the id column left the old item served for good. |
| 1 | [debezium-delete-with-made-up-id](debezium-delete-with-made-up-id.md) | If the item's id was not the table's key, a Debezium delete removed the id `0`, and the real item stayed served. |
| 1 | [debezium-ignores-deleted-path](debezium-ignores-deleted-path.md) | With `format: debezium`, `paths.deleted` was accepted and ignored, so soft-deleted rows stayed served. |
| 1 | [debezium-jsonb-list-is-one-keyword](debezium-jsonb-list-is-one-keyword.md) | A `jsonb` list from Debezium became one keyword, so filters and `hide_when` missed it. |
| 1 | [debezium-padded-takedown-served](debezium-padded-takedown-served.md) | Through Debezium, a takedown in a `char(n)` or `citext` column hid nothing. |
| 1 | [debezium-reinserted-takedown-lost](debezium-reinserted-takedown-lost.md) | A takedown row that was inserted a second time, at revision 1, was dropped in silence. |
| 1 | [debezium-resent-delete](debezium-resent-delete.md) | A Debezium delete that was delivered twice deleted the newer item under its id, with its other groups' values. |
| 1 | [debezium-truncate-leaves-items-served](debezium-truncate-leaves-items-served.md) | After a Debezium truncation, all the table's items stayed served. |
| 1 | [deferrable-fix-breaks-writes](deferrable-fix-breaks-writes.md) | The fix that `sources check` printed for a deferrable primary key made the application's UPDATE and DELETE fail. |
| 1 | [delete-lifts-owed-ban](delete-lifts-owed-ban.md) | A ban that was a dead letter, or came late, was lifted when the parent's row was deleted. |
| 1 | [delete-loses-to-import](delete-loses-to-import.md) | A DELETE that lost to an earlier import's version was dropped, and its item was served for ever. |
| 1 | [delete-then-rollback-crashes-cluster](delete-then-rollback-crashes-cluster.md) | Deleting an imported item while its linked group was removed made `config rollback` stop the nodes, at every start. |
| 1 | [deleted-banned-parent-serves-items](deleted-banned-parent-serves-items.md) | Deleting a banned creator's row served all his items again. |
| 1 | [deposed-broker-proves-freshness](deposed-broker-proves-freshness.md) | A broker that was cut off from its controller passed for proof that a source was current. |
| 1 | [derivation-backlog-kills-node](derivation-backlog-kills-node.md) | After an outage of the derivation service, a backlog of long texts ran the node out of heap, again after a restart. |
| 1 | [drain-status-hides-staging-copies](drain-status-hides-staging-copies.md) | `drain` said to stop a node once `status` listed no shard on it, but `status` never listed staging followers, so the shard lost its majority. |
| 1 | [dropped-bound-needs-no-yes](dropped-bound-needs-no-yes.md) | Dropping or moving a bound of `serve` needed no yes, though the manual says that it does. |
| 1 | [early-row-builds-on-old-items-value](early-row-builds-on-old-items-value.md) | A row that came before its new item lost to the old item's value, or was merged into it. |
| 1 | [early-row-lifts-ban-and-required](early-row-lifts-ban-and-required.md) | The next item's row lifted the old item's ban, or filled its `required` group. |
| 1 | [edit-after-move-erases-other-groups](edit-after-move-erases-other-groups.md) | An edit soon after a row's move between partitions erased the item's other groups. |
| 1 | [edits-fill-all-disks-for-good](edits-fill-all-disks-for-good.md) | Edits that made no item larger filled all disks, and no write or takedown passed again. |
| 1 | [emptied-sole-seed-founds-second-cluster](emptied-sole-seed-founds-second-cluster.md) | A sole seed that returned with an empty folder founded a second cluster beside its own, and acknowledged writes. |
| 1 | [erase-leaves-deleted-children](erase-leaves-deleted-children.md) | `erase ID` confirmed while the item's deleted children were in other shards' files. |
| 1 | [erase-misses-a-new-control-member](erase-misses-a-new-control-member.md) | Erased words stayed on a node that joined the control group during a round. |
| 1 | [erased-parent-stays-in-removed-group](erased-parent-stays-in-removed-group.md) | An erased creator stayed in a linked group that had been removed, and a rollback served her. |
| 1 | [erasure-drops-values-of-living-rows](erasure-drops-values-of-living-rows.md) | Erasure cut the values of children whose rows still existed, so the id's next item was served without them. |
| 1 | [erasure-empties-living-parent-of-removed-group](erasure-empties-living-parent-of-removed-group.md) | A pass of erasure emptied a living parent of a removed group, and a rollback served it empty. No release had this bug. |
| 1 | [export-from-before-gap-ends-it](export-from-before-gap-ends-it.md) | A complete import ended a gap that had opened after its export, so a lost takedown's item was served under a healthy status. No release had this bug. |
| 1 | [facet-on-many-keywords-kills-node](facet-on-many-keywords-kills-node.md) | One facet or sort on a keyword field with many distinct values ran a node out of heap. |
| 1 | [failed-connector-hidden-by-running-one](failed-connector-hidden-by-running-one.md) | A running connector vouched for a failed one's topic. |
| 1 | [failed-debezium-leaves-replies-unmarked](failed-debezium-leaves-replies-unmarked.md) | While Debezium's task had failed, takedowns were served in unmarked replies, and the cluster was healthy. |
| 1 | [failed-merge-keeps-disk-full](failed-merge-keeps-disk-full.md) | A merge filled the disk and left its files, so no write or takedown passed again. |
| 1 | [failing-log-looks-healthy](failing-log-looks-healthy.md) | A node whose every fsync failed counted as a sound voter: `status` was healthy, and the next orderly restart stopped all writes. |
| 1 | [fan-out-ignores-room](fan-out-ignores-room.md) | The copies of parents reached their items with no check of room, so 100 acknowledged lines ran a node out of heap, again after a restart. |
| 1 | [fast-clock-takes-the-time-when-a-node-dies](fast-clock-takes-the-time-when-a-node-dies.md) | With one node away, one clock a little behind and one a day ahead, the cluster's time jumped a day for good, and embargoed items were served. No release had this. |
| 1 | [feed-notices-out-of-order](feed-notices-out-of-order.md) | After a scan the feed gave an item's notices out of order, and across a split a deleted item could end on an older put. |
| 1 | [field-named-deleted-lifts-takedown](field-named-deleted-lifts-takedown.md) | In flat events, a field named `deleted` was taken for the delete flag, so a takedown emptied its group. |
| 1 | [filtered-blocking-snapshot-withdraws-live-rows](filtered-blocking-snapshot-withdraws-live-rows.md) | A filtered blocking snapshot that came before any streamed commit was taken for whole, and the rows outside its filter were withdrawn. |
| 1 | [first-copy-serves-hidden-items](first-copy-serves-hidden-items.md) | An item that is edited during the first snapshot of a PostgreSQL source is served until the rows that hide it have been copied: its takedown, its parent's ban, or its end of serving. |
| 1 | [first-read-of-aged-topic-serves-takedowns](first-read-of-aged-topic-serves-takedowns.md) | A topic whose snapshot had expired counted as read, so taken-down items were served unmarked. |
| 1 | [folded-creation-revives-deleted-item](folded-creation-revives-deleted-item.md) | An old creation and a later plain update in one poll brought a deleted item back. |
| 1 | [foreign-commit-skips-events](foreign-commit-skips-events.md) | Offsets that another Kafka consumer committed were trusted, so takedowns were skipped for good. |
| 1 | [foreign-gateway-writes](foreign-gateway-writes.md) | A node of another cluster was not refused by staging, so its writes were acknowledged into the wrong shards. |
| 1 | [former-prefix-offset-ends-first-read](former-prefix-offset-ends-first-read.md) | An offset that a deleted connector had left ended a first read. |
| 1 | [full-disk-deletes-search-index](full-disk-deletes-search-index.md) | A full disk made a search replica delete its sound index, so a node with the only copy stopped serving reads. |
| 1 | [generated-column-lifts-takedown](generated-column-lifts-takedown.md) | Through Debezium, any update emptied a generated column of PostgreSQL, and so served soft-deleted rows. |
| 1 | [harmless-debt-lifts-far-ban](harmless-debt-lifts-far-ban.md) | Editing and then deleting a creator served the videos of her banned network. |
| 1 | [history-row-of-table-created-later](history-row-of-table-created-later.md) | In a system-versioned table of MariaDB that was created while Debezium streamed, an update was undone by its history row. |
| 1 | [history-row-undoes-takedown-on-mariadb](history-row-undoes-takedown-on-mariadb.md) | In a system-versioned table of MariaDB, an update was undone by its history row. |
| 1 | [hung-disk-keeps-leading](hung-disk-keeps-leading.md) | A leader whose disk hung kept its leadership and refused every write, while `status` said healthy. |
| 1 | [import-lifts-takedown-repeated-before-finish](import-lifts-takedown-repeated-before-finish.md) | A complete import lifted a takedown that was repeated after its fence, if an upgrade was finished between the two. No release had this. |
| 1 | [import-without-column-lifts-takedown](import-without-column-lifts-takedown.md) | An import whose file lacked a column cleared that field, lifted takedowns, and exited 0. |
| 1 | [inferred-absence-lifts-ban](inferred-absence-lifts-ban.md) | A lookup's "not found", or a truncation, for the group with the link lifted the creator's ban. |
| 1 | [kafka-delete-at-stored-version-dropped](kafka-delete-at-stored-version-dropped.md) | A Kafka delete that named the stored version was dropped in silence. |
| 1 | [kafka-one-number-stops-source](kafka-one-number-stops-source.md) | One event with a number too large for a double stopped its source for good. |
| 1 | [kafka-sweep-withdraws-http-writes](kafka-sweep-withdraws-http-writes.md) | A needless sweep of a compacted topic withdrew acknowledged HTTP writes. |
| 1 | [key-change-of-owner-row-drops-other-groups](key-change-of-owner-row-drops-other-groups.md) | An update of a key column, or a move between a table's partitions, erased the item's other groups. |
| 1 | [key-filter-fails-open-on-citext](key-filter-fails-open-on-citext.md) | With the control leader frozen, a key's filter on a `citext` column let forbidden items through. |
| 1 | [keyless-childs-update-lifts-parents-ban](keyless-childs-update-lifts-parents-ban.md) | An update of a child without a key served a banned parent's item for a moment. No release had this bug. |
| 1 | [known-stalled-first-load-serves-takedown](known-stalled-first-load-serves-takedown.md) | Without `connect`, ten quiet seconds let the owner's items go on. |
| 1 | [known-takedown-waits-behind-snapshot](known-takedown-waits-behind-snapshot.md) | A takedown that was made during a repeated snapshot waited for good in a quiet partition, and its item was served. |
| 1 | [known-unasked-snapshot-serves-takedown](known-unasked-snapshot-serves-takedown.md) | A topic that never had a snapshot counted as read. |
| 1 | [lagging-404-buries-new-life](lagging-404-buries-new-life.md) | A lagging replica's 404 for an earlier life withdrew the new item, whose later writes all lost. |
| 1 | [lagging-replica-swallows-new-lifes-takedown](lagging-replica-swallows-new-lifes-takedown.md) | A lagging replica's reply about an id's earlier life passed for the announced value. |
| 1 | [large-delete-never-ends](large-delete-never-ends.md) | A DELETE that took over a minute to stage was read again for ever, and nothing after it was served. |
| 1 | [large-fan-out-kills-all](large-fan-out-kills-all.md) | One write of a 900 KB parent with 1,500 items killed the cluster for good. |
| 1 | [large-parent-wedges-shard](large-parent-wedges-shard.md) | A parent of 17 KB with 512 new items stopped all writes to the shard, takedowns too, and the items never got their parent. |
| 1 | [large-rewrite-of-owner-drops-other-groups](large-rewrite-of-owner-drops-other-groups.md) | A transaction that deleted and inserted 60,000 rows erased the other groups of most. |
| 1 | [late-value-of-deleted-parent-lifts-far-ban](late-value-of-deleted-parent-lifts-far-ban.md) | A late event or an older export of a deleted creator served the videos of her banned network. |
| 1 | [later-item-is-served-until-its-lookup-answers](later-item-is-served-until-its-lookup-answers.md) | After a lookup had made up for a gap, a new item was served until the lookup was asked about it. |
| 1 | [lookup-reload-misses-takedowns-of-later-items](lookup-reload-misses-takedowns-of-later-items.md) | A lookup's reload ended a gap without asking about items that were still in a backlog. |
| 1 | [lossless-mysql-failover-closes-searches](lossless-mysql-failover-closes-searches.md) | A failover of MySQL that lost nothing closed all searches, and one that lost changes could open no gap. |
| 1 | [lossy-mariadb-failover-opens-no-gap](lossy-mariadb-failover-opens-no-gap.md) | A failover of MariaDB that had lost a transaction opened no gap, so a taken-down item was served unmarked. |
| 1 | [lost-tail-drops-later-deletes](lost-tail-drops-later-deletes.md) | After a broker had lost the end of a partition, deletes at the offsets that it used again were dropped in silence. Release 0.3.0 did not have this. |
| 1 | [mariadb-uuid-ending-in-zero-misses-takedown](mariadb-uuid-ending-in-zero-misses-takedown.md) | With MariaDB's `uuid` type, every change of one row in 256 went to another id. |
| 1 | [marks-stall-shard](marks-stall-shard.md) | One legal text with a long run of combining marks stopped its shard's index for minutes, takedowns included. |
| 1 | [mixed-cluster-serves-held-delete](mixed-cluster-serves-held-delete.md) | During an upgrade from 0.5.0, an item stayed served for up to five minutes after Debezium's delete, with no mark. |
| 1 | [move-of-reused-id-drops-other-groups](move-of-reused-id-drops-other-groups.md) | An item whose id had been used before lost its other groups in a move, if the insert was read first. |
| 1 | [moved-child-stays-with-former-item](moved-child-stays-with-former-item.md) | After a crash, a child that had moved was on both items. |
| 1 | [moved-slot-after-crash](moved-slot-after-crash.md) | A slot that was advanced while Freshet was down, after a crash or a full stop, was not noticed, and the skipped changes were lost. |
| 1 | [mysql-id-in-other-case-misses-takedown](mysql-id-in-other-case-misses-takedown.md) | A takedown whose id differed from its item's in case hid nothing, though the database joins the two. |
| 1 | [new-cluster-skips-events-of-named-group](new-cluster-skips-events-of-named-group.md) | A new cluster with a named `group.id` started at the old cluster's offsets, and missed every earlier takedown. |
| 1 | [new-hide-rule-misses-stored-spellings](new-hide-rule-misses-stored-spellings.md) | A `hide_when` that was added, or brought back by a rollback, missed stored takedowns in another case. |
| 1 | [new-lifes-takedown-loses-to-old-approval](new-lifes-takedown-loses-to-old-approval.md) | A new item's takedown lost to the old item's approval, which had named no life. |
| 1 | [old-delete-wipes-imported-item](old-delete-wipes-imported-item.md) | After an import and a lookup that ran ahead, the stream's old delete wiped the living item's other groups. |
| 1 | [old-export-beats-stream-timed-in-millis](old-export-beats-stream-timed-in-millis.md) | An older export overwrote a topic whose versions were times in milliseconds, and every later event was dropped. |
| 1 | [old-rows-update-swallows-takedown](old-rows-update-swallows-takedown.md) | If a row was inserted again under another key, and so in another partition, the old row's last update could swallow the new row's takedown in a backlog. |
| 1 | [old-stamp-erases-only-copy](old-stamp-erases-only-copy.md) | A node that was told that its disk is old erased the only copy of a shard. |
| 1 | [older-release-wipes-cluster](older-release-wipes-cluster.md) | Starting 0.2.0 once on 0.3.0's folders made the nodes discard all their replicas when 0.3.0 was started again. |
| 1 | [one-letter-prefix-kills-node](one-letter-prefix-kills-node.md) | A prefix with millions of completions, such as the first letter typed, ran a node out of heap. |
| 1 | [oversize-rows-kill-node](oversize-rows-kill-node.md) | Many rows over the size limit ran the connector's node out of heap, where they should have been dead letters. |
| 1 | [oversized-item-stops-source](oversized-item-stops-source.md) | Edits of one oversized item stopped a PostgreSQL or Kafka source, and all later takedowns with it. |
| 1 | [parents-delete-drops-announced-ban](parents-delete-drops-announced-ban.md) | Deleting a creator whose ban was announced but not yet fetched served her videos. |
| 1 | [parquet-json-list-becomes-one-keyword](parquet-json-list-becomes-one-keyword.md) | A Parquet column of the JSON type was stored in a keyword field as its raw text, so `["blocked"]` hid nothing, and lifted a takedown. |
| 1 | [parquet-nested-name-shadows-column](parquet-nested-name-shadows-column.md) | A Parquet struct member with a wanted column's name was read in its place, so data was dropped or the file refused. |
| 1 | [partition-column-left-empty](partition-column-left-empty.md) | A folder such as `state=taken_down/part-0.parquet` imported with exit 0 and no `state`, so the item was served. |
| 1 | [partitioned-table-never-changes](partitioned-table-never-changes.md) | Through Debezium, a partitioned table of PostgreSQL was loaded once, and its changes never arrived. |
| 1 | [patch-outgrows-limits](patch-outgrows-limits.md) | `patch` grew a group past every size limit, until the nodes ran out of heap. |
| 1 | [pooled-lookups-swap-answers](pooled-lookups-swap-answers.md) | Behind PgBouncer in transaction mode one SQL lookup got another's rows, so blocked items were served. |
| 1 | [protobuf-entries-change-shape-and-lift-takedown](protobuf-entries-change-shape-and-lift-takedown.md) | The first fix for Protobuf lists of entries turned an object into an array, so a path into it emptied and lifted a takedown. |
| 1 | [read-that-an-earlier-release-noted-is-believed](read-that-an-earlier-release-noted-is-believed.md) | A topic of takedowns that 0.5.0 had wrongly taken for read stayed so after an upgrade or a restore. |
| 1 | [recreated-item-missing-in-mariadb-trial](recreated-item-missing-in-mariadb-trial.md) | On MariaDB, a row stayed missing if an update gave it a key that was deleted in the same second. No release had this. |
| 1 | [rederive-resume-skips-items](rederive-resume-skips-items.md) | A restart during a new derivation skipped a random part of the shard, for good and in silence. |
| 1 | [refused-atomic-write-lands-later](refused-atomic-write-lands-later.md) | An atomic write that was answered `conflict` was half applied later, and lifted takedowns. |
| 1 | [reinsert-loses-groups](reinsert-loses-groups.md) | A row that was inserted under a deleted id lost every group that is listed before the owner. |
| 1 | [reload-after-compaction-wipes-groups](reload-after-compaction-wipes-groups.md) | If a table was reloaded with `TRUNCATE` and `INSERT` in a backlog that compaction had touched, each item lost the acknowledged values of its other groups. Release 0.3.0 did not have this. |
| 1 | [removed-source-opens-key-filter](removed-source-opens-key-filter.md) | Removing a PostgreSQL source made a key's filter on its `citext` column let forbidden items through, for good. |
| 1 | [renamed-column-lifts-embargo-and-ban](renamed-column-lifts-embargo-and-ban.md) | A renamed column emptied a time of `serve`, or the link to a banned creator. |
| 1 | [repair-asks-one-donor](repair-asks-one-donor.md) | A replica with a damaged store asked only the peer that it had heard last for a copy, so a cluster with every node up could stay down for good. |
| 1 | [repeatable-read-skips-rows](repeatable-read-skips-rows.md) | Under a default isolation of repeatable read, a migration during a snapshot ended it early, and the rest of the table was never served. |
| 1 | [replace-serves-taken-down-content](replace-serves-taken-down-content.md) | Replacing a taken-down item by `DELETE` and `INSERT` in one transaction, with its takedown removed, served the old content for a moment. |
| 1 | [replay-drops-deletes](replay-drops-deletes.md) | After a mended path, `dead-letters replay` threw deletes away, and the deleted rows were served for good. |
| 1 | [replay-runs-out-of-heap](replay-runs-out-of-heap.md) | After a crash, replaying a small log ran every node out of heap at each start, and so did catching up after an orderly stop. |
| 1 | [replayed-copy-pays-later-takedowns-debt](replayed-copy-pays-later-takedowns-debt.md) | After a crash of Connect, a replay of dead letters served an older letter and dropped a later takedown. |
| 1 | [replayed-tombstone-kills-newer-item](replayed-tombstone-kills-newer-item.md) | Replaying an old tombstone's dead letter deleted the newer item under that id. |
| 1 | [required-row-gone-still-served](required-row-gone-still-served.md) | A required group whose row was gone counted as having a value, so items with no approval were served. Also found as `required-link-serves-without-parent`. |
| 1 | [resent-announcement-hides-new-life](resent-announcement-hides-new-life.md) | A resent announcement of an earlier life hid the new item for good. |
| 1 | [resent-delete-kills-next-life](resent-delete-kills-next-life.md) | A resent delete that named no life deleted the id's next item. |
| 1 | [resent-patch-undoes-takedown](resent-patch-undoes-takedown.md) | A takedown passed a throttled earlier patch of its own group, whose resend then undid it. |
| 1 | [restore-again-with-keys-locks-out](restore-again-with-keys-locks-out.md) | A second run of `restore`, now with `--keys`, restored no key but revoked the first admin key, so that no key worked. |
| 1 | [restore-fails-on-deep-or-escaped-value](restore-fails-on-deep-or-escaped-value.md) | One legal value from a connector, 63 deep or full of control characters, made every backup unrestorable. |
| 1 | [restore-fails-on-large-dead-letter](restore-fails-on-large-dead-letter.md) | One dead letter of about 1 MiB made every backup unrestorable, although `backup` reported success. |
| 1 | [restore-fails-on-patched-group](restore-fails-on-patched-group.md) | Patches grew a group past 2 MiB, and then no backup of the cluster could be restored. Also found as `patched-group-breaks-restore`. |
| 1 | [restore-into-emptied-cluster-restores-nothing](restore-into-emptied-cluster-restores-nothing.md) | `restore` accepted a cluster that held only tombstones, restored nothing, and reported success. |
| 1 | [restore-revives-children-deleted-during-backup](restore-revives-children-deleted-during-backup.md) | A restore brought back the children that Debezium had deleted while the backup ran. |
| 1 | [restore-uses-stale-kafka-checkpoint](restore-uses-stale-kafka-checkpoint.md) | A backup across a change of a Kafka source's group restored with the old offsets, and the new group's events were lost. |
| 1 | [restore-without-database-opens-key-filter](restore-without-database-opens-key-filter.md) | After a restore that opened without its database, a key's filter on a `citext` field let forbidden items through. |
| 1 | [resume-serves-item-without-required-row](resume-serves-item-without-required-row.md) | After `TRUNCATE` and `sources resume`, a rejected item was served with no `required` row. |
| 1 | [reused-id-loses-rows-under-sync-standby](reused-id-loses-rows-under-sync-standby.md) | If a deleted id was used again while the commit waited for a synchronous standby, the new item lost its rows in the source's other tables. |
| 1 | [rewritten-takedown-row-is-lifted-meanwhile](rewritten-takedown-row-is-lifted-meanwhile.md) | A transaction that deleted and inserted takedowns lifted them in between. |
| 1 | [rollback-after-model-switch-loses-removed-group](rollback-after-model-switch-loses-removed-group.md) | A file that removed a group and also raised a `model` could not be rolled back. |
| 1 | [rollback-from-postgres-drops-kafka-events](rollback-from-postgres-drops-kafka-events.md) | After a group had been filled from PostgreSQL, its topic's events were dropped in silence. |
| 1 | [rollback-loses-ban-in-fan-out](rollback-loses-ban-in-fan-out.md) | A ban that was still spreading when its linked group was removed was lost for good after `config rollback`. |
| 1 | [rollback-of-derived-group-opens-key-filter](rollback-of-derived-group-opens-key-filter.md) | After the rollback of a removed derived group, a key's negated filter passed every item that was not derived again yet. |
| 1 | [rollback-of-field-closes-searches](rollback-of-field-closes-searches.md) | The rollback of a plain field closed all searches, if its topic was both compacted and aged. No release had this. |
| 1 | [rollback-of-field-loses-debezium-takedown](rollback-of-field-loses-debezium-takedown.md) | After a field's rollback, Debezium's takedown was a dead letter that could not be replayed, and the old value was served. |
| 1 | [rollback-of-linked-group-crashes-cluster](rollback-of-linked-group-crashes-cluster.md) | `config rollback` of a removed linked group stopped the nodes, and they stopped again at every start. |
| 1 | [second-citext-table-lifts-takedowns](second-citext-table-lifts-takedowns.md) | Mapping a second table with a `citext` id renamed every item, which lifted takedowns and lost the values of other writers. |
| 1 | [second-index-exhausts-heap](second-index-exhausts-heap.md) | A change of configuration ran a well-filled node out of heap, and again after a restart. |
| 1 | [second-index-skips-pages](second-index-skips-pages.md) | If a node was short of memory for a moment while it built a second index, that index could lack most rows and still be taken for whole. |
| 1 | [second-row-of-an-id-lifts-takedown](second-row-of-an-id-lifts-takedown.md) | Through Debezium, deleting one of an item's two takedowns lifted both. |
| 1 | [short-headers-exhaust-heap](short-headers-exhaust-heap.md) | About 1,300 connections with legal headers, and no key, ran a node out of heap. |
| 1 | [skipped-lifes-approval-serves-next-item](skipped-lifes-approval-serves-next-item.md) | After any change of configuration, one life's approval served a later item. |
| 1 | [snapshot-chunk-kills-nodes](snapshot-chunk-kills-nodes.md) | The snapshot of a table whose later rows are larger ran node after node out of heap. |
| 1 | [snapshot-starts-over-for-ever](snapshot-starts-over-for-ever.md) | A small table that was truncated now and then started a large table's copy over, without end. |
| 1 | [sole-store-tables-deleted](sole-store-tables-deleted.md) | A sole store that had lost its `CURRENT` file had all its tables deleted at the second start. |
| 1 | [split-never-ends-after-removed-group](split-never-ends-after-removed-group.md) | After a derived group with open bulk debts was removed, a split never ended, and copies no longer moved to added nodes. |
| 1 | [split-then-rollback-unlinks-items](split-then-rollback-unlinks-items.md) | A linked group that was rolled back after a split no longer reached the new shard's items, so bans missed half of them for good. |
| 1 | [split-waits-for-room-for-ever](split-waits-for-room-for-ever.md) | A split that ran short of room waited for ever, and meanwhile no copy moved to the nodes that were added to make room. |
| 1 | [sql-lookup-floods-connections](sql-lookup-floods-connections.md) | A SQL lookup whose queries timed out took every connection of the source's database. |
| 1 | [sweep-lifts-embargo](sweep-lifts-embargo.md) | A sweep or a truncation emptied a time of `serve`, so embargoed and expired items were served. |
| 1 | [table-added-to-connector-counts-as-empty](table-added-to-connector-counts-as-empty.md) | A table of takedowns that was added to a running connector passed as empty, and its takedowns were served unmarked. |
| 1 | [table-taken-out-of-connector-is-unnoticed](table-taken-out-of-connector-is-unnoticed.md) | A table that was dropped from `table.include.list` lost all its changes, and counted as current. |
| 1 | [transform-of-other-table-closes-searches](transform-of-other-table-closes-searches.md) | A transform that a predicate kept to another table closed all searches. |
| 1 | [truncate-lifts-owed-takedown](truncate-lifts-owed-takedown.md) | `TRUNCATE` lifted a takedown that was a dead letter, with no pause. |
| 1 | [truncations-keep-cluster-closed](truncations-keep-cluster-closed.md) | After a lost slot, a small table that was truncated now and then kept all searches closed. |
| 1 | [two-copies-never-heal](two-copies-never-heal.md) | With two staging copies, one damaged byte on one disk stopped the shard for good, though the other copy was whole. |
| 1 | [two-copies-stuck-on-former-folder](two-copies-stuck-on-former-folder.md) | With two staging copies, a node that started once on an empty folder and then on its own again left its shard without a leader for good. |
| 1 | [two-moves-in-backlog-erase-other-groups](two-moves-in-backlog-erase-other-groups.md) | Two moves of a row in one backlog erased the item's other groups. |
| 1 | [two-sources-one-consumer-group](two-sources-one-consumer-group.md) | Two Kafka sources with one topic and one `group.id` each got half the events. |
| 1 | [unmapped-blob-kills-nodes](unmapped-blob-kills-nodes.md) | One row with a large value in a column that was not even mapped took the cluster down, again after each restart. |
| 1 | [update-in-added-child-table-lifts-other-tables-block](update-in-added-child-table-lifts-other-tables-block.md) | An update in a child table that was added later overwrote another table's block. |
| 1 | [upgrade-keeps-deleted-children-of-second-table](upgrade-keeps-deleted-children-of-second-table.md) | After an upgrade, one of two child tables of a group no longer found its stored rows, if their key columns had different names. No release had this. |
| 1 | [upgrade-makes-debezium-children-letters](upgrade-makes-debezium-children-letters.md) | On a node that had started before `upgrade finish`, every change of a Debezium child table became a dead letter. No release had this. |
| 1 | [upgrade-reinserted-takedown-lost](upgrade-reinserted-takedown-lost.md) | A row that was deleted under 0.3.0, and inserted again as a takedown after the upgrade, was dropped in silence. |
| 1 | [waiting-truncate-keeps-rows-on-mariadb](waiting-truncate-keeps-rows-on-mariadb.md) | On MariaDB, a `TRUNCATE` that had waited for a lock left the rows served that were changed meanwhile. |
| 1 | [wide-bans-spend-takedown-reserve](wide-bans-spend-takedown-reserve.md) | On a node that was short of heap, bans of parents with many values used up the reserve for takedowns, so their items stayed served and other takedowns were `throttled`. |
| 1 | [woken-node-discards-later-dead-letters](woken-node-discards-later-dead-letters.md) | A woken node's copy of `discard --all` removed a later letter, which was a takedown. |
| 1 | [woken-node-replays-old-config-apply](woken-node-replays-old-config-apply.md) | A node that woke from a pause applied an old configuration over newer ones. |
| 1 | [write-key-fills-metadata](write-key-fills-metadata.md) | A write key could fill the control group's metadata, after which no admin could make a key or revoke the first one. |
| 1 | [writer-close-drops-accepted-changes](writer-close-drops-accepted-changes.md) | `ChangeWriter.close()` returned normally after dropping changes that other threads had written while it flushed. |
| 1 | [writer-windows-exhaust-heap](writer-windows-exhaust-heap.md) | Some hundred busy writers of `add`s ran every replica of a shard out of heap, again at each restart. |
| 1 | [writers-given-up-patch-lifts-later-takedown](writers-given-up-patch-lifts-later-takedown.md) | A patch that a Java writer had given up landed after that writer's later takedown, and lifted it. |
| 2 | [404-after-delete-drops-late-expiry](404-after-delete-drops-late-expiry.md) | If a delete and a later version's 404 both overtake a looked-up time of `serve`, or its announcement, the id's next item may be served. |
| 2 | [404-before-upgrade-drops-late-link](404-before-upgrade-drops-late-link.md) | If release 0.6.0 kept an item's link beside a lookup's 404, a late link below that 404 still lost after the upgrade, so its parent's ban or expiry missed the item. |
| 2 | [404-ends-deleted-items-unread-embargo](404-ends-deleted-items-unread-embargo.md) | A lookup's 404 and a delete together ended an unread embargo. |
| 2 | [404-ends-late-expiry-of-deleted-item](404-ends-late-expiry-of-deleted-item.md) | A lookup's 404 ended an expiry that had come after its item's delete, so the id's next item was served. |
| 2 | [aborted-transaction-taken-for-compaction](aborted-transaction-taken-for-compaction.md) | One crash of an exactly-once Connect turned a whole backlog of updates into dead letters that no replay mended. |
| 2 | [add-across-type-change-is-dropped](add-across-type-change-is-dropped.md) | An `add` that was on its way during a change from `double` to `long` was answered `applied` and added nothing. |
| 2 | [added-field-stays-empty-behind-placeholder](added-field-stays-empty-behind-placeholder.md) | A field that was added for a large column stayed empty through later updates of its row. |
| 2 | [adding-a-field-hides-kafka-items](adding-a-field-hides-kafka-items.md) | Adding a field to a group that Kafka fills turned good events into dead letters, and hid their items. |
| 2 | [advance-ignores-rows-without-owner](advance-ignores-rows-without-owner.md) | While a shard's search replicas were all away, rows with no owner's value did not count towards how full it was, so it took more than they had room for. |
| 2 | [announce-swallows-takedown-before-creation](announce-swallows-takedown-before-creation.md) | In one request for a deleted id, a takedown between an announcement of its version and the id's creation was acknowledged and dropped. |
| 2 | [announced-input-serves-old-derivation](announced-input-serves-old-derivation.md) | While an input or link group was pending, the tokens and the parent of its older version were still served and matched. |
| 2 | [announcement-ignores-create](announcement-ignores-create.md) | With `format: announcements`, `create` was ignored, so a new item under a used id was never served. |
| 2 | [announcement-shows-next-lifes-value-on-old-item](announcement-shows-next-lifes-value-on-old-item.md) | After an announcement, a `serve_stale` group showed the next item's value on the old one. |
| 2 | [any-tag-matches-first-character](any-tag-matches-first-character.md) | With `match: any`, a tag such as `#大阪` matched every item that has its first character. |
| 2 | [approval-passes-throttled-edit](approval-passes-throttled-edit.md) | A line that lifted a takedown passed its item's throttled edit, so the offending version was served. |
| 2 | [as-new-drops-update-with-placeholder](as-new-drops-update-with-placeholder.md) | `replay --as-new` threw away an update with a placeholder, and left the item pending for good. |
| 2 | [as-new-revives-rows-deleted-later](as-new-revives-rows-deleted-later.md) | `replay --as-new` brought back rows that the source had deleted after their insert became a letter. |
| 2 | [as-new-serves-old-row](as-new-serves-old-row.md) | `replay --as-new` served a row as it was before a takedown that the stream had already delivered. |
| 2 | [as-new-serves-row-that-failover-lost](as-new-serves-row-that-failover-lost.md) | After a failover and `replay --as-new`, an item was served with an approval that the database lacked. |
| 2 | [atomic-hot-item-stays-pending](atomic-hot-item-stays-pending.md) | An item that atomic writes announced faster than its lookup answered was pending all the time. |
| 2 | [atomic-line-before-delete-lands-on-next-item](atomic-line-before-delete-lands-on-next-item.md) | An atomic write's lines before its delete landed on the next item, if that delete had already come by itself. No release had this. |
| 2 | [atomic-lines-pass-a-newer-life](atomic-lines-pass-a-newer-life.md) | An atomic write that began two lives of a deleted id gave the first one's approval to the second. |
| 2 | [atomic-payment-lands-on-next-item](atomic-payment-lands-on-next-item.md) | An atomic write that announced a value and then used its id again gave the old item's value to the new one. No release had this. |
| 2 | [atomic-write-parts-at-a-tombstone](atomic-write-parts-at-a-tombstone.md) | On a deleted id, a wrong `expect` was answered `deleted` and guarded nothing. A line that stood before its item's creation was lost, and its resend made the whole write `invalid`. |
| 2 | [audit-during-restore-lifts-takedown](audit-during-restore-lifts-takedown.md) | The background audit of a lookup ran while `restore` loaded, and its writes kept the backup's takedowns out for good. |
| 2 | [audit-of-lagging-replica-hides-new-life](audit-of-lagging-replica-hides-new-life.md) | The audit took an earlier life's row for a missed change, and hid a sound item. |
| 2 | [audit-of-large-table-takes-a-year](audit-of-large-table-takes-a-year.md) | The audit of a PostgreSQL table read 20 values a second, so a pass over 900 million rows took over a year. |
| 2 | [audit-passes-lookup-rows-it-cannot-compare](audit-passes-lookup-rows-it-cannot-compare.md) | `audit --sources` passed while a SQL lookup held takedowns that were served. |
| 2 | [audit-repair-tears-a-transaction](audit-repair-tears-a-transaction.md) | While the audit repaired an item's children, a child's delete could show before the rest of its transaction. |
| 2 | [avro-times-misread-in-unions](avro-times-misread-in-unions.md) | Avro's dates and times lost their types inside a union of several branches, or a map. |
| 2 | [backup-of-half-restored-cluster](backup-of-half-restored-cluster.md) | `backup` succeeded on a cluster that a restore was still loading, and that point restored items without their takedowns. |
| 2 | [backup-restores-dropped-namesake](backup-restores-dropped-namesake.md) | After a collection was dropped and made again, its backups failed, and a restore of the folder served the dropped one's items under that name. |
| 2 | [base64-decimal-read-as-digits](base64-decimal-read-as-digits.md) | Without schemas, a negative decimal of Debezium's whose base64 was all digits was read as that number. |
| 2 | [block-in-same-transaction](block-in-same-transaction.md) | Items and their region blocks committed in one transaction, yet the items were served without the blocks for a while. |
| 2 | [blocking-snapshot-cancels-earlier-sweep](blocking-snapshot-cancels-earlier-sweep.md) | A blocking snapshot in the same backlog cancelled the sweep of a whole one. |
| 2 | [boost-when-misses-caseless-keywords](boost-when-misses-caseless-keywords.md) | A `boost_when` on a PostgreSQL `citext` column boosted nothing unless its value was written in lower case. No release had it. |
| 2 | [bracketed-keyword-changes-unannounced](bracketed-keyword-changes-unannounced.md) | CSV keywords such as `[2024]`, which 0.3.0 stored as written, became lists or bad rows even with `--list-separator ''`, and no upgrade step said so. |
| 2 | [bracketed-string-becomes-list](bracketed-string-becomes-list.md) | Under `--list-separator ,`, the string `[1923]` among bare keywords of JSON Lines or Parquet became the list of `1923`. |
| 2 | [bulk-child-beats-live-block](bulk-child-beats-live-block.md) | A bulk line of children won a tie with a live block. |
| 2 | [bulk-notices-delay-live-derivations](bulk-notices-delay-live-derivations.md) | After a bulk job of announcements, live edits waited for all its derivations. |
| 2 | [bulk-update-empties-index](bulk-update-empties-index.md) | One UPDATE of a whole table with a generated column took 99% of the items out of search. |
| 2 | [busy-children-stay-pending](busy-children-stay-pending.md) | A busy item's children stayed pending if they had a generated column or no key. |
| 2 | [busy-children-that-can-hide-stay-hidden](busy-children-that-can-hide-stay-hidden.md) | Busy children with a generated column still turned pending if their group had a `hide_when`. |
| 2 | [busy-keyless-children-stay-pending](busy-keyless-children-stay-pending.md) | In a child table without a key, an item whose mapped values kept changing was pending nearly all the time. So was one whose child has a generated column, and was changed in savepoints. |
| 2 | [busy-mysql-connection-keeps-delete-waiting](busy-mysql-connection-keeps-delete-waiting.md) | Without GTIDs, a busy connection kept its delete waiting, and its partition's offset with it. |
| 2 | [bytea-output-renames-items](bytea-output-renames-items.md) | A change of the server's `bytea_output` gave every item another id, so deletes were missed and takedowns lifted. |
| 2 | [catch-up-waits-on-a-cut-link](catch-up-waits-on-a-cut-link.md) | With one assembler, a catch-up that went into a freshly cut link kept its shard's changes from becoming searchable until its timeout of 15 s. |
| 2 | [change-of-network-passes-takedowns](change-of-network-passes-takedowns.md) | A creator's move out of a banned network overtook the takedowns that came before it. |
| 2 | [change-waits-behind-snapshot-after-move](change-waits-behind-snapshot-after-move.md) | After a MySQL database moved, a change could wait behind the new snapshot for as long as its partition was quiet, and its item was withheld meanwhile. |
| 2 | [child-is-lost-after-move-to-lower-log](child-is-lost-after-move-to-lower-log.md) | On MariaDB, a child that took the key of a deleted one could stay missing. |
| 2 | [children-answered-deleted-land-on-new-item](children-answered-deleted-land-on-new-item.md) | Children that were answered `deleted` landed on the id's next item when they were sent again. |
| 2 | [children-cannot-be-corrected](children-cannot-be-corrected.md) | A mistyped version of children could not be corrected, so all later blocks were dropped. |
| 2 | [children-cannot-name-a-life](children-cannot-name-a-life.md) | A line of children refused the `life` that the manual allows. |
| 2 | [children-not-in-order-of-keys](children-not-in-order-of-keys.md) | Children with uuid, decimal, time or negative keys were out of order, so a link took the wrong parent. |
| 2 | [children-of-former-table-beat-topic](children-of-former-table-beat-topic.md) | After a group of children had moved from PostgreSQL to a topic, its events lost in silence to the connector's versions. |
| 2 | [childs-link-to-ban-ends-with-its-item](childs-link-to-ban-ends-with-its-item.md) | A link to a banned parent does not bind an id's next item if a child that HTTP wrote holds it. |
| 2 | [cli-without-locale-garbles-words](cli-without-locale-garbles-words.md) | With no LANG, the command garbled non-ASCII arguments and answered for other words. |
| 2 | [client-starves-common-pool](client-starves-common-pool.md) | If every worker of Java's common pool called the Java client, as in a parallel stream, none got its answer, and each call waited for its timeout. |
| 2 | [column-pages-double-together](column-pages-double-together.md) | When items all over the catalog gained values, the index's pages doubled at once and spent the reserve, so every takedown that added a value was `throttled`. |
| 2 | [compacted-delete-in-added-partition-is-lost](compacted-delete-in-added-partition-is-lost.md) | After a compacted topic had grown, a lone tombstone in a new partition deleted nothing. |
| 2 | [compacted-deletes-only-mark-replies](compacted-deletes-only-mark-replies.md) | In a topic that also drops old events, items whose deletes were compacted away stayed served behind a dead letter. Removing a source ended the mark of any such question. |
| 2 | [compacted-reinsert-keeps-old-groups](compacted-reinsert-keeps-old-groups.md) | If compaction takes an item's unread delete, and leaves the next insert or an update with a higher version, the new item keeps the old one's other groups. |
| 2 | [compacted-snapshot-marker-stops-the-sweep](compacted-snapshot-marker-stops-the-sweep.md) | A snapshot whose first row compaction had taken was neither swept nor named. |
| 2 | [compaction-during-first-read-loses-delete](compaction-during-first-read-loses-delete.md) | A Debezium delete that was compacted away during the first read of a topic was missed. |
| 2 | [compaction-hides-reinsert-or-new-id](compaction-hides-reinsert-or-new-id.md) | If compaction took unread events of Debezium's, a takedown in a row that was inserted again was dropped, and an item whose id had changed stayed served under the old one. |
| 2 | [compaction-keeps-stale-large-value](compaction-keeps-stale-large-value.md) | If Debezium writes with Kafka transactions and compaction takes just one unread update, the placeholder in the row's next update keeps an outdated large value. |
| 2 | [comparison-doubles-children-keyed-by-time](comparison-doubles-children-keyed-by-time.md) | Without schemas, the comparison moved a child whose key has a timestamp to another key, so its later updates doubled it and its delete missed it. No release had this. |
| 2 | [complete-children-drop-block-of-same-version](complete-children-drop-block-of-same-version.md) | A complete line dropped a block of its own version, in one order only. |
| 2 | [complete-import-loses-tie-and-ends-gap](complete-import-loses-tie-and-ends-gap.md) | A complete import's takedown lost a tie with the stream, and the gap ended all the same. |
| 2 | [complete-import-misses-recreated-item](complete-import-misses-recreated-item.md) | A complete import ended the gap, though the item whose creation was lost stayed deleted. |
| 2 | [complete-with-life-leaves-swept-rows-hidden](complete-with-life-leaves-swept-rows-hidden.md) | With `--life-column` or `--correct`, a whole export did not bring swept rows back. |
| 2 | [complete-with-wrong-ids-withdraws-all-unasked](complete-with-wrong-ids-withdraws-all-unasked.md) | A file with misspelt ids withdrew its whole group without a question. |
| 2 | [compressed-row-outlives-its-item](compressed-row-outlives-its-item.md) | Another table's row from a compressed transaction that deletes its item went to the id's next item. |
| 2 | [compressed-transaction-loses-change](compressed-transaction-loses-change.md) | Of two changes of one row in a compressed MySQL transaction, the later could be dropped in silence. |
| 2 | [compressed-transaction-unnoticed](compressed-transaction-unnoticed.md) | With MySQL's `binlog_transaction_compression` on, a row's change could be lost without a gap, as when the source restarted in the middle of its transaction. |
| 2 | [conflict-values-exhaust-heap](conflict-values-exhaust-heap.md) | One request of conflicting `expect` lines ran its gateway out of heap. |
| 2 | [console-chart-bridges-outage](console-chart-bridges-outage.md) | The console drew a healthy line through an outage, and said "Healthy" while searches took seconds. |
| 2 | [console-drops-repeated-filter-key](console-drops-repeated-filter-key.md) | In the console, a filter that named a field twice lost its first condition. |
| 2 | [console-healthy-while-hung](console-healthy-while-hung.md) | While its node hung, the console showed "Healthy" for 30 s, and "No hits." under a word that has hits. |
| 2 | [console-zeros-for-unknown](console-zeros-for-unknown.md) | With no shard answering, the console showed "0 items", "0 ms", "0 owed" and "0 dead letters" for figures that it did not know. |
| 2 | [copy-outrun-by-writes](copy-outrun-by-writes.md) | A copy of a store started again and again if the writes made meanwhile outgrew the entries that its leader kept. |
| 2 | [correction-naming-the-right-life-is-dropped](correction-naming-the-right-life-is-dropped.md) | The repair of a mistyped life was dropped if it named the right one. |
| 2 | [corrupt-kafka-record-stops-source](corrupt-kafka-record-stops-source.md) | A record that failed its checksum stopped its source, and made no letter. |
| 2 | [count-passes-for-an-export](count-passes-for-an-export.md) | When an import overtook a delete, the new item could keep the old item's bulk value in a group that staging numbers. |
| 2 | [counter-gives-new-item-the-old-creator](counter-gives-new-item-the-old-creator.md) | One `add` gave a new item the deleted item's creator, who had been pardoned meanwhile. No release had it. |
| 2 | [counter-of-next-life-lifts-embargo](counter-of-next-life-lifts-embargo.md) | An `add` that named the next life lifted the embargo that its id had been left. |
| 2 | [creation-reuses-served-version](creation-reuses-served-version.md) | After a corrected import, a new item could be served at the very version at which the deleted one had shown other content. |
| 2 | [csv-array-of-one-stored-literally](csv-array-of-one-stored-literally.md) | In CSV, PostgreSQL's array `{taken_down}` and Spark's `[taken_down]` were stored as those very keywords with exit 0, so `hide_when` missed them. |
| 2 | [csv-header-quote-swallows-rows](csv-header-quote-swallows-rows.md) | An unclosed quote in a CSV header swallowed the rows up to a later quote, and the import exited with 0. |
| 2 | [csv-id-with-point-misses-takedown](csv-id-with-point-misses-takedown.md) | A CSV file whose ids were written as `101.0` was imported under those ids, so its takedowns hid nothing. |
| 2 | [csv-joined-files-misread](csv-joined-files-misread.md) | In joined CSV files, a repeated header that differed at all became an item, and the rows after it were misread. |
| 2 | [csv-null-marks-and-escapes-stored-as-text](csv-null-marks-and-escapes-stored-as-text.md) | In CSV, `\N` and `NULL` became keywords, and the escapes of PostgreSQL's text format stayed in the text. |
| 2 | [csv-one-cell-multiplies-by-1000](csv-one-cell-multiplies-by-1000.md) | One cell with a decimal comma made a comma-separated file's `4.125` mean 4125. |
| 2 | [csv-utf16-without-mark-imported-as-garbage](csv-utf16-without-mark-imported-as-garbage.md) | A UTF-16 CSV without a byte-order mark was imported under garbled ids, with exit 0. |
| 2 | [cursor-after-long-to-timestamp](cursor-after-long-to-timestamp.md) | A cursor skipped all further items, or repeated them, after its sort field changed from `long` to `timestamp`. |
| 2 | [cursor-spells-hidden-words](cursor-spells-hidden-words.md) | Cursors gave away the words of hidden items, and of fields that the key may not read. |
| 2 | [cut-link-holds-parent-copies](cut-link-holds-parent-copies.md) | With the link cut between a shard's leader and its only search node, the copies of parents that added values waited until it healed, and new items of wide parents stayed hidden. |
| 2 | [cut-link-to-only-assembler](cut-link-to-only-assembler.md) | With one assembler node, a cut link between it and a shard's leader, or its only search replica, kept acknowledged changes from becoming searchable. |
| 2 | [cut-off-node-acts-on-revoked-key](cut-off-node-acts-on-revoked-key.md) | A gateway that is cut off from the control group, and from every staging node that has heard of a revocation, goes on taking the revoked key. |
| 2 | [cut-off-standby-undoes-change](cut-off-standby-undoes-change.md) | A comparison through a standby of PostgreSQL's that had lost its primary wrote a row's old value over its new one. No release had this. |
| 2 | [damaged-record-stops-erasure](damaged-record-stops-erasure.md) | One damaged record stopped erasure on every node. |
| 2 | [dead-letters-counted-as-none](dead-letters-counted-as-none.md) | While one shard had no leader, a source's dead letters were counted as 0, and the console said "None. Every event could be used." |
| 2 | [debezium-edit-lifts-http-takedown](debezium-edit-lifts-http-takedown.md) | An unrelated edit through Debezium lifted a takedown that had come over HTTP. |
| 2 | [debezium-hstore-placeholder-stored](debezium-hstore-placeholder-stored.md) | Debezium's placeholder for an unchanged `hstore` replaced the stored value. |
| 2 | [debezium-incremental-snapshot-hides-all](debezium-incremental-snapshot-hides-all.md) | With `source.lsn` as the version, a Debezium incremental snapshot took every item out of search. |
| 2 | [debezium-key-change-loses-large-value](debezium-key-change-loses-large-value.md) | After a change of key, Debezium's placeholder was filled from the new id's former row. |
| 2 | [debezium-lsn-takedown-loses-to-snapshot](debezium-lsn-takedown-loses-to-snapshot.md) | With `source.lsn` as the version, a takedown whose transaction was open during Debezium's snapshot lost to it in silence. |
| 2 | [debezium-null-vector-unchecked-on-reused-id](debezium-null-vector-unchecked-on-reused-id.md) | Under a reused id, Debezium's doubtful `null` cleared a vector with no letter. |
| 2 | [debezium-numeric-array](debezium-numeric-array.md) | A Debezium `numeric[]` column was served as base64. |
| 2 | [debezium-placeholder-overtakes-update](debezium-placeholder-overtakes-update.md) | On a topic that had been given another partition, a placeholder overtook the update before it, and an outdated large value was served. |
| 2 | [debezium-unwrap-serves-placeholder](debezium-unwrap-serves-placeholder.md) | Behind Debezium's unwrap transform, its placeholder was served as text, and dates were in 1970. |
| 2 | [decomposed-query-first-letter](decomposed-query-first-letter.md) | A query in half-width katakana, or in decomposed Japanese or Korean, was searched as its first character alone. |
| 2 | [deep-keyword-sort-kills-all-nodes](deep-keyword-sort-kills-all-nodes.md) | Three legal searches, sorted by a long keyword at a deep offset, killed all three nodes. |
| 2 | [delete-drops-announced-embargo](delete-drops-announced-embargo.md) | A delete and a creation drop a time of `serve` that was announced and not yet read, so the new item is served. An announced takedown stays. |
| 2 | [delete-of-old-row-without-id-stays-served](delete-of-old-row-without-id-stays-served.md) | With the id outside the key, the delete of a row that was older than the retention left its item served. |
| 2 | [delete-of-row-with-null-id-closes-searches](delete-of-row-with-null-id-closes-searches.md) | With the id outside the key, the delete of a row whose id was NULL closed searches. |
| 2 | [delete-with-empty-id-leaves-item-served](delete-with-empty-id-leaves-item-served.md) | If the id was a text or nullable column outside the table's key, a delete was never looked for by its key, and the item stayed served. |
| 2 | [delete-without-life-spares-waiting-row](delete-without-life-spares-waiting-row.md) | If another table's row waited for its item's life, PostgreSQL's delete of that row was lost, and the new item showed the row for good. |
| 2 | [delta-added-column-cannot-be-imported](delta-added-column-cannot-be-imported.md) | A Delta table or folder that had gained a column was refused, and the flag that the refusal advised erased that column in all files, which lifted takedowns. |
| 2 | [deriver-gets-garbled-children](deriver-gets-garbled-children.md) | A service got children's lists without their nulls, and their texts as one string. |
| 2 | [deriver-gets-input-of-old-type](deriver-gets-input-of-old-type.md) | A derived group that was added after its input changed type was computed from values of the old type. |
| 2 | [discard-all-unmarks-lost-deletes](discard-all-unmarks-lost-deletes.md) | `discard --all` answered a sweep's unseen question. |
| 2 | [discard-cancels-approved-sweep](discard-cancels-approved-sweep.md) | If a Kafka sweep's letter was discarded within 2 s of `sources resume`, in the order that the letter asks for, the sweep was never made: deleted items stayed served, and the cluster was healthy. |
| 2 | [discard-cancels-approved-truncation](discard-cancels-approved-truncation.md) | If an operator resumed a Kafka source and discarded its truncation's letter within 2 s, the truncated rows stayed served, and the cluster was healthy. |
| 2 | [disconnected-debezium-leaves-replies-unmarked](disconnected-debezium-leaves-replies-unmarked.md) | While Debezium could not reach its database, takedowns were served in unmarked replies until the comparison was overdue, for up to five minutes. |
| 2 | [disk-lost-twice-wedges-group](disk-lost-twice-wedges-group.md) | If one node lost its disk again just as its new replica got its vote, the group never had a leader again, though two sound nodes held everything. |
| 2 | [distinct-terms-exhaust-small-heap](distinct-terms-exhaust-small-heap.md) | Tens of millions of distinct words or keywords exhausted a heap of 256 MB or less before the node throttled. |
| 2 | [draft-creation-overtakes-old-writes](draft-creation-overtakes-old-writes.md) | Under throttling, the creation of a hidden item passed the old item's lines, whose resend then landed on the new item. |
| 2 | [drain-counts-dead-nodes-status-healthy](drain-counts-dead-nodes-status-healthy.md) | `drain` counted dead nodes as room, and `status` then said Healthy while every shard had a dead copy. |
| 2 | [drain-leaves-two-controllers](drain-leaves-two-controllers.md) | A drain shrank the control group to two members, and the next restart stopped all searches. |
| 2 | [drain-of-last-assembler](drain-of-last-assembler.md) | The last assembler could be drained, and once it was stopped no change became searchable. |
| 2 | [drain-of-last-lookup-node](drain-of-last-lookup-node.md) | The last node that made lookups could be drained, and announced items then stayed hidden. |
| 2 | [drained-seed-captures-new-cluster](drained-seed-captures-new-cluster.md) | A cluster took in a whole new one, whose writes then changed its data, if a former founder's emptied machine was a seed of the new one. |
| 2 | [dropped-events-leave-takedown-served](dropped-events-leave-takedown-served.md) | When Kafka has dropped events unread, a takedown or a delete among them is not in force until an operator loads the group again. |
| 2 | [dropped-mysql-table-keeps-its-rows](dropped-mysql-table-keeps-its-rows.md) | After a dump was loaded over a MySQL table, the rows that the dump lacked stayed served. |
| 2 | [earlier-sweep-beats-later-fenced-takedown](earlier-sweep-beats-later-fenced-takedown.md) | An earlier complete import's sweep made a later export's takedown lose. |
| 2 | [early-insert-of-reused-id-dropped](early-insert-of-reused-id-dropped.md) | If an id is used again, and Kafka delivers its row of a group that cannot hide before the item's creation, that row is dropped with no dead letter. |
| 2 | [early-placeholder-dropped-without-letter](early-placeholder-dropped-without-letter.md) | Debezium's update with a placeholder was dropped with no letter, if it was made after its item's delete and read before the id's next creation. |
| 2 | [early-row-notice-goes-back](early-row-notice-goes-back.md) | The feed's versions went back for a row that came before its item. |
| 2 | [early-row-on-tombstone-notices-owner](early-row-on-tombstone-notices-owner.md) | A row that met a tombstone gave the owner group a notice at that row's version, so the owner's notices went back and a follower of the feed missed the new item. |
| 2 | [early-value-drops-late-expiry](early-value-drops-late-expiry.md) | If a life's value and its delete both come before its owner's row, that life's later expiry does not bind the next item. Late lines of children also still depend on their order. |
| 2 | [edits-spend-takedown-reserve](edits-spend-takedown-reserve.md) | Edits that widened the index's columns spent the reserve, and from then on every takedown that added a value was `throttled`. |
| 2 | [edits-widen-columns-past-heap](edits-widen-columns-past-heap.md) | Where many numeric fields held nearly equal values, a few edits to very different ones could run a search node out of heap. |
| 2 | [empty-s3-page-hides-delta-log](empty-s3-page-hides-delta-log.md) | An empty page of a listing hid a Delta table's log, so deleted rows were imported. |
| 2 | [erased-value-stays-in-given-up-build](erased-value-stays-in-given-up-build.md) | An erased value stayed in the reason for a given-up build. |
| 2 | [erasure-breaks-long-backup](erasure-breaks-long-backup.md) | A backup failed if erasure had passed a shard that it then read for five more minutes. |
| 2 | [erasure-confirmed-before-dropped-index-is-gone](erasure-confirmed-before-dropped-index-is-gone.md) | A node could confirm an erasure while the files of a search replica that it had just given up were still on its disk. |
| 2 | [erasure-misses-a-lost-index](erasure-misses-a-lost-index.md) | A node that lost a search replica, and was killed before it had deleted the files, kept them for good. `freshet erase` then confirmed an erasure although the value was still on that disk. |
| 2 | [erasure-takes-room-for-items](erasure-takes-room-for-items.md) | The copy of an index took memory that the node lacked, and edits were refused meanwhile. |
| 2 | [erasure-waits-for-unused-table](erasure-waits-for-unused-table.md) | An erasure never ended on a quiet shard, and said only that a node was writing its store anew. |
| 2 | [event-before-creation-is-dropped](event-before-creation-is-dropped.md) | Another group's Kafka event was dropped if it was read before its id was created again. |
| 2 | [examined-table-renamed-keeps-truncated-rows](examined-table-renamed-keeps-truncated-rows.md) | If a table shares a Kafka topic with one that is truncated, then gets that one's name and is truncated too, the rows that it got before the first truncation stay served until an operator acts on a dead letter. |
| 2 | [expect-duplicate-names-anothers-version](expect-duplicate-names-anothers-version.md) | A resent `expect` was answered with another writer's version, so the next `expect` overwrote that writer unseen. |
| 2 | [expect-takedown-after-delete-is-lost](expect-takedown-after-delete-is-lost.md) | A takedown that was sent with `expect` after the delete was acknowledged and dropped, so the reused id was served. |
| 2 | [failover-release-passes-edit](failover-release-passes-edit.md) | After a failover or a lost slot, a takedown's release was served before the edit that had earned it, so the taken-down text showed until the snapshot reached the item. |
| 2 | [feed-misses-new-hide-rule](feed-misses-new-hide-rule.md) | The feed of records said nothing when a change of configuration hid items, so a sink served them for good. |
| 2 | [feed-parents-exhaust-heap](feed-parents-exhaust-heap.md) | Readers of `/v1/feed/records` ran a node out of heap when small items were linked to many large parents. |
| 2 | [feed-records-show-banned-creators-items-visible](feed-records-show-banned-creators-items-visible.md) | `/v1/feed/records` called a banned creator's items `visible` after the ban was acknowledged. |
| 2 | [fenced-import-lifts-later-takedown](fenced-import-lifts-later-takedown.md) | A complete import did not bring back a pardon that a gap of Debezium's had lost, so the item stayed hidden until a snapshot. |
| 2 | [filter-cuts-vector-recall](filter-cuts-vector-recall.md) | Vector recall fell to 39% under a filter that rejects the target's own cluster, and to 32% for a target unlike the stored vectors. |
| 2 | [finish-passes-while-connect-is-away](finish-passes-while-connect-is-away.md) | `upgrade finish` passed while Kafka Connect was away, and searches closed when it returned. |
| 2 | [follower-stuck-after-copy](follower-stuck-after-copy.md) | After a long copy of the store, a leader could stop sending entries to that follower, until the leader changed. |
| 2 | [fork-below-commit-unseen](fork-below-commit-unseen.md) | After a wrong `vouch`, a leader could count a follower of the other history towards its majority, and no check fired. |
| 2 | [fork-remedy-leaves-cluster-dead](fork-remedy-leaves-cluster-dead.md) | After "has forked" on three nodes, the surviving history was down for good, and the manual's remedy could not work. |
| 2 | [forwarded-key-header-takes-down-other-item](forwarded-key-header-takes-down-other-item.md) | Under a forwarded header, the text key `8` was read as the Avro number 28. |
| 2 | [forwarded-schema-header-loses-json-takedown](forwarded-schema-header-loses-json-takedown.md) | A JSON takedown was refused for the schema headers that a stream job had passed on. |
| 2 | [forwarded-schema-header-loses-tombstone](forwarded-schema-header-loses-tombstone.md) | A tombstone with forwarded schema headers deleted nothing. |
| 2 | [frozen-leader-stops-searches-ten-seconds](frozen-leader-stops-searches-ten-seconds.md) | One frozen node stopped all searches for ten seconds. |
| 2 | [garbled-debezium-takedown-served](garbled-debezium-takedown-served.md) | A Debezium event that could not be read did not withhold its item, although its key named it. |
| 2 | [generated-text-from-under-takedown](generated-text-from-under-takedown.md) | If a generated field came from a column that is not mapped, an edit took that field from a later row, so text written under another table's takedown was served until the stream reached the takedown. |
| 2 | [gzip-damaged-member-ends-import](gzip-damaged-member-ends-import.md) | One damaged bit between the members of a gzip file ended the import there, with exit 0. |
| 2 | [harmless-late-link-stays](harmless-late-link-stays.md) | With two hops, an earlier item's link to a harmless parent stays if that has no second parent, so a later ban of it hides the new item. |
| 2 | [heap-shares-exceed-the-heap](heap-shares-exceed-the-heap.md) | The bounds on what a node holds added up to more than its heap. |
| 2 | [held-delete-lets-hidden-item-flash](held-delete-lets-hidden-item-flash.md) | A transaction that deleted a taken-down item and then changed its verdict, or deleted a required row and then inserted its item, served the item for a moment. |
| 2 | [hidden-row-flashes](hidden-row-flashes.md) | A row that was inserted as hidden was served for a moment, if its table fed the hiding group apart from the owner. |
| 2 | [hidden-uploads-bypass-throttling](hidden-uploads-bypass-throttling.md) | Writes that matched a `hide_when` were never throttled, so a flood of drafts shut every other source out of a shard. |
| 2 | [hiding-key-moves-out-of-fields](hiding-key-moves-out-of-fields.md) | An event whose `hide_when` key had moved out of `fields` lifted a takedown, with no letter. |
| 2 | [highlight-page-never-answers](highlight-page-never-answers.md) | A page of highlights that was slow to make started over until its timeout, while writes went on. |
| 2 | [hot-item-is-never-searchable](hot-item-is-never-searchable.md) | An item that was announced faster than its lookup answered was pending all the time. |
| 2 | [hot-items-starve-other-lookups](hot-items-starve-other-lookups.md) | Fifty hot items took the primary's whole budget. |
| 2 | [hybrid-offset-pages](hybrid-offset-pages.md) | `offset` pages of words with a vector could repeat or skip an item. |
| 2 | [hybrid-symbol-query-empty](hybrid-symbol-query-empty.md) | A search by words and a vector gave nothing, or 400, when the typed text had no word. |
| 2 | [icu-citext-audit-withdraws-live-items](icu-citext-audit-withdraws-live-items.md) | In an ICU database, the audit withdrew a live item whose `citext` id had an `İ`. |
| 2 | [icu-citext-snapshot-never-ends](icu-citext-snapshot-never-ends.md) | In an ICU database, the snapshot of a table with `citext` ids could go round for ever. |
| 2 | [id-collation-skips-rows](id-collation-skips-rows.md) | Changing the id's collation during a snapshot made it skip rows in silence. |
| 2 | [idle-twins-row-is-served](idle-twins-row-is-served.md) | If two tables took turns under one name while Freshet was stopped, a row that had only ever been in the idle one was served until the sweep. |
| 2 | [ids-page-never-answers](ids-page-never-answers.md) | On several search nodes, a slow search for ids alone started over until its timeout, while writes went on. |
| 2 | [import-named-column-skips-misspelling](import-named-column-skips-misspelling.md) | With `--column state=state`, a file whose column was called `states` erased the field and lifted takedowns, with exit 0. |
| 2 | [import-one-sentinel-date-flips-column](import-one-sentinel-date-flips-column.md) | One "no end" date such as `999912312359` made `import` read a column of compact dates as 1976. |
| 2 | [import-overtakes-delete](import-overtakes-delete.md) | An import brought a reused id's new row before the stream's delete, so the new item kept all the old item's values. |
| 2 | [import-reads-parts-that-spark-disowns](import-reads-parts-that-spark-disowns.md) | An import of a folder from a Spark stream or a Databricks job also read the parts that were replaced or never committed, so an outdated row could lift a takedown. |
| 2 | [import-resumes-into-a-new-group](import-resumes-into-a-new-group.md) | An import that was run again after its group was made anew skipped the earlier run's rows, and said that all were applied. |
| 2 | [incremental-backup-after-folder-put-back](incremental-backup-after-folder-put-back.md) | After a data folder was put back from an older copy, `backup` built on points that held the lost writes, and left out the new ones. |
| 2 | [inherited-link-stands-in-for-unread-one](inherited-link-stands-in-for-unread-one.md) | A new item was served while its own first link was announced and unread, if it had inherited a link from the item before it. |
| 2 | [inherited-release-passes-edit](inherited-release-passes-edit.md) | If a PostgreSQL table was replaced or rewritten, and a takedown was lifted before the connector had begun the new snapshot, the item's old text was served until the snapshot reached it. |
| 2 | [inheriting-table-missed-while-running](inheriting-table-missed-while-running.md) | A table that got an inheritance child while the source ran missed the child's rows, and the source stayed `running`. |
| 2 | [invalid-atomic-write-lands-later](invalid-atomic-write-lands-later.md) | A late copy of an atomic write that was answered `invalid` was applied, and lifted a takedown. |
| 2 | [item-served-before-takedown-of-its-transaction](item-served-before-takedown-of-its-transaction.md) | Through Debezium, an item that was inserted together with its takedown was served, unmarked, until that arrived. |
| 2 | [item-without-inputs-never-derived](item-without-inputs-never-derived.md) | An item that was created without a derivation's inputs was never derived; with `required` it was hidden for good. Also found as `restore-skips-derivation-without-input`. |
| 2 | [joined-csv-header-above-codes](joined-csv-header-above-codes.md) | In joined CSV files with numbered ids, a later header `rank,name,ID` above `1,Germany,DE` was imported as a row, and the rows below it were misread. |
| 2 | [joined-csv-header-in-other-case](joined-csv-header-in-other-case.md) | In joined CSV files, a later header that shared only the id's name, and spelt it `ID` or moved it, was stored as a row, and its rows lifted takedowns. |
| 2 | [joined-csv-other-header-lifts-takedown](joined-csv-other-header-lifts-takedown.md) | In joined CSV files, a later header that shared only `id` with the first was stored as a row, and its rows were read under the first header's columns. |
| 2 | [jsonl-null-takes-other-keys-value](jsonl-null-takes-other-keys-value.md) | In JSON Lines, a `null` field was imported with the value of another key that differs only in punctuation. |
| 2 | [jsonl-renamed-key-lifts-takedown](jsonl-renamed-key-lifts-takedown.md) | A JSON line whose hiding key was renamed lifted its item's takedown, and the import ended well. |
| 2 | [kafka-json-numbers-changed](kafka-json-numbers-changed.md) | Numbers from Kafka passed through a double, so digits were lost, and `1e999` made replies that were not JSON. |
| 2 | [kafka-sweep-skips-tombstones](kafka-sweep-skips-tombstones.md) | If compaction took the delete of a deleted item's approval, the sweep left it on the tombstone, and the id's next item was served as approved. |
| 2 | [keeper-restart-stops-all-queries](keeper-restart-stops-all-queries.md) | After two keepers had restarted together, one shard without a leader stopped every query. |
| 2 | [key-update-revives-row-of-later-versioned-table](key-update-revives-row-of-later-versioned-table.md) | If the first update of a versioned table of MariaDB's changed a key, the old key's item was served for good. |
| 2 | [keyless-child-lifts-standing-block](keyless-child-lifts-standing-block.md) | In a child table without a key, an insert lifted a block that nobody had deleted. |
| 2 | [keys-now-follows-the-gateways-clock](keys-now-follows-the-gateways-clock.md) | In a key's filter, `now` was each gateway's own clock. A gateway that ran ahead showed embargoed items, and the next one hid them again. |
| 2 | [keyword-fields-exhaust-heap](keyword-fields-exhaust-heap.md) | Items with many keyword fields filled a small heap before writes were throttled. |
| 2 | [known-bad-replica-answers](known-bad-replica-answers.md) | A search replica that the audit had found wrong went on answering until its turn, and an only copy was never repaired. |
| 2 | [known-deleted-write-lands-on-new-item](known-deleted-write-lands-on-new-item.md) | A line that was answered `deleted` landed on the new item when a second copy of its request arrived. |
| 2 | [known-equal-row-inserted-again-keeps-old-values](known-equal-row-inserted-again-keeps-old-values.md) | An equal row that was deleted and inserted again unseen kept the old item's values, unmarked. |
| 2 | [known-new-table-of-takedowns-is-not-awaited](known-new-table-of-takedowns-is-not-awaited.md) | Written and imported items were served before a table of takedowns had been read. |
| 2 | [known-reused-id-around-snapshot-keeps-old-values](known-reused-id-around-snapshot-keeps-old-values.md) | An id that was used again around a snapshot kept the old item's values, under a mark. |
| 2 | [known-skipped-changes-are-not-named](known-skipped-changes-are-not-named.md) | A connector that started over opened no gap for a table that was now empty, and closed nothing for the others. |
| 2 | [known-snapshot-cut-by-upgrade-withdraws-nothing](known-snapshot-cut-by-upgrade-withdraws-nothing.md) | A snapshot that was under way at an upgrade from 0.4.0 was neither swept nor named. |
| 2 | [known-wait-for-succeeds-without-linked-item](known-wait-for-succeeds-without-linked-item.md) | `wait_for` with a link write's token succeeded without the item, if its parent could not be read soon. |
| 2 | [lagging-voter-looks-healthy](lagging-voter-looks-healthy.md) | `status` was healthy while a voter was far behind in the log, which invited the restart that stops its shard. |
| 2 | [large-delete-loses-to-import](large-delete-loses-to-import.md) | A `DELETE` of 20,000 rows or more left the items served that an import had written at a higher version. |
| 2 | [large-records-exhaust-heap](large-records-exhaust-heap.md) | A burst of explanations or gets of a large item could kill a node with many cores and a small heap, or time out as a whole. |
| 2 | [large-transaction-empties-reused-id](large-transaction-empties-reused-id.md) | A transaction that inserted an item under a deleted id, and reloaded a second table of over 20,000 rows, left the item without its row there. |
| 2 | [late-after-first-load](late-after-first-load.md) | On a new cluster under heavy traffic, a get of an acknowledged item took over 5 s, while hardly any request was refused. |
| 2 | [late-child-of-deleted-item-stalls-cluster](late-child-of-deleted-item-stalls-cluster.md) | One late child of a deleted item with a long list held every replica's loop. No release had this. |
| 2 | [late-children-depend-on-order](late-children-depend-on-order.md) | Late lines of a deleted item's children bound the next item by their order of arrival, so a ban was missed or a lifted one stayed. |
| 2 | [late-copy-lands-on-new-item](late-copy-lands-on-new-item.md) | A line with a version that was answered `deleted` lands on the new item, if a delayed copy of it arrives after a creation that came in another request. |
| 2 | [late-copy-undoes-correction](late-copy-undoes-correction.md) | A late copy of a put with a mistyped version undid its correction and every write since, takedowns too, and froze the group again. |
| 2 | [late-delete-ends-later-takedowns-hold](late-delete-ends-later-takedowns-hold.md) | If Debezium's delete of an earlier row was read after a later row's garbled takedown, and the rows' versions start again, the item was served. |
| 2 | [late-delete-spares-twice-announced-value](late-delete-spares-twice-announced-value.md) | When an import overtook a delete, a group that was owed then, and was announced again before the delete, kept the deleted item's value. |
| 2 | [late-delete-zeroes-versions-of-children](late-delete-zeroes-versions-of-children.md) | With MySQL or MariaDB, a child could stay for good in an item that it had left, or go back to an older value. |
| 2 | [late-expiry-of-older-life-is-dropped](late-expiry-of-older-life-is-dropped.md) | An older life's embargo or expiry bound the id's next item only if it arrived first. |
| 2 | [late-key-schema-loses-delete](late-key-schema-loses-delete.md) | A tombstone was set aside if the registry was two seconds late with its key's schema. |
| 2 | [late-line-of-deleted-item-drops-its-ban](late-line-of-deleted-item-drops-its-ban.md) | A line that a delete had overtaken dropped the ban, though it still named a banned parent. |
| 2 | [late-link-of-deleted-item-misses-ban](late-link-of-deleted-item-misses-ban.md) | If an item's delete overtook its move from a harmless parent to a banned one, the id's next item was served. |
| 2 | [late-move-gives-next-item-old-parent](late-move-gives-next-item-old-parent.md) | After a late move away from a banned parent, the id's next item was served with the old item's child and parent. No release had this. |
| 2 | [late-older-export-revives-swept-item](late-older-export-revives-swept-item.md) | A retried older export brought back what a newer complete import had withdrawn. |
| 2 | [late-unreadable-takedown-loses-to-partial-event](late-unreadable-takedown-loses-to-partial-event.md) | A takedown that could not be read hid nothing if a newer event, which left its field out, had overtaken it. |
| 2 | [late-with-a-node-down](late-with-a-node-down.md) | When a shard's search replicas suddenly become several times too slow, as on busy cores after a node's loss, changes that are acknowledged in the first seconds can take over 5 s. |
| 2 | [later-lifes-empty-link-keeps-old-parent](later-lifes-empty-link-keeps-old-parent.md) | If two lives' rows of a group came before the owner's, and the later one had no link, the item kept the earlier one's parent. |
| 2 | [later-transaction-overtakes-in-batch](later-transaction-overtakes-in-batch.md) | When two transactions on one item reached the connector together, the later one's release or text could land first, so text that was only ever committed under a takedown was served for a moment. |
| 2 | [left-out-copy-never-comes-after-split](left-out-copy-never-comes-after-split.md) | An item that had been too large for its parent's copy stayed hidden after it shrank, if a split had moved the parent meanwhile. |
| 2 | [left-out-copy-starved](left-out-copy-starved.md) | Where several items are too large for the copies of large parents, one of them could stay hidden after it shrank. |
| 2 | [lifted-expiry-hides-next-item](lifted-expiry-hides-next-item.md) | If an expired value, its item's delete and a later value without an expiry all came before the owner's row, the id's next item stayed hidden. |
| 2 | [lifted-takedown-hides-next-life-after-snapshot](lifted-takedown-hides-next-life-after-snapshot.md) | An item stayed hidden for good by its predecessor's takedown, though the database had deleted that row. |
| 2 | [linked-version-grows-for-ever](linked-version-grows-for-ever.md) | After a field was filled or corrected, a linked group's version gained a part with every change of the parent. |
| 2 | [list-in-a-string-becomes-one-keyword](list-in-a-string-becomes-one-keyword.md) | In Parquet or JSON Lines, a plain string such as `["blocked"]` was imported as one keyword, so it hid nothing, and lifted a takedown. |
| 2 | [local-node-start-waits-for-ever](local-node-start-waits-for-ever.md) | Starting a local node waited for ever if its JVM ran below a wrapper that does not `exec`, or under another name than `java`. |
| 2 | [lock-stops-other-tables](lock-stops-other-tables.md) | A lock on one table stopped the changes of all the source's tables, for as long as it was held. |
| 2 | [login-to-copy-of-mariadb-replaces-rows](login-to-copy-of-mariadb-replaces-rows.md) | If `database` named another MariaDB server that had the same tables and had logged more transactions, the comparison replaced the real rows with that server's, and the source counted as healthy. |
| 2 | [login-to-copy-of-postgres-replaces-rows](login-to-copy-of-postgres-replaces-rows.md) | If `database` named a copy of the PostgreSQL database on another server, the comparison replaced the real rows with the copy's, and the source counted as healthy. No release had this. |
| 2 | [lone-atomic-line-is-not-remembered](lone-atomic-line-is-not-remembered.md) | The refusal of an item's only line in an atomic write was not remembered, so a late copy could apply. |
| 2 | [lone-deposed-broker-proves-freshness](lone-deposed-broker-proves-freshness.md) | A deposed broker that believed itself the only live one proved its source current, so a takedown was served unmarked. |
| 2 | [lone-tombstone-spares-snapshots-item](lone-tombstone-spares-snapshots-item.md) | If a snapshot had brought an id's new item, and compaction then took that item's delete, the item stayed served for good. |
| 2 | [long-key-of-dotted-topic-deletes-other-item](long-key-of-dotted-topic-deletes-other-item.md) | The subject `videos-key` counted as proof for the topic `search.videos`. |
| 2 | [long-key-read-as-avro-deletes-other-item](long-key-read-as-avro-deletes-other-item.md) | A plain 8-byte key was taken for Avro, and its tombstone deleted another item. |
| 2 | [lookup-ahead-loses-new-value](lookup-ahead-loses-new-value.md) | A lookup that ran ahead of a delete made the new item under that id lose its value for good. |
| 2 | [lookup-lifts-ban-of-imported-link](lookup-lifts-ban-of-imported-link.md) | A lookup's reply at the stored version replaced an imported link, which lifted the ban. |
| 2 | [lookup-lifts-imported-takedown](lookup-lifts-imported-takedown.md) | A lookup's reply at the stored version lifted a takedown, if that was imported. |
| 2 | [lookup-overtakes-delete](lookup-overtakes-delete.md) | A lookup overtook a delete, so a new item under the id kept all the old item's values. |
| 2 | [lookup-still-lifts-imported-takedown](lookup-still-lifts-imported-takedown.md) | A lookup's `deleted` reply at the stored version lifted an imported takedown. |
| 2 | [loosening-change-reveals-without-yes](loosening-change-reveals-without-yes.md) | A loosening change of configuration revealed, with no yes, an item that was hidden during its build. |
| 2 | [lossy-debezium-settings-pass](lossy-debezium-settings-pass.md) | A running source never looked for the settings that lose truncations and NULLs. |
| 2 | [lost-commit-hides-lost-events](lost-commit-hides-lost-events.md) | A broker that lost a partition's end together with the group's last commit, while the connector was down, left no gap. |
| 2 | [lost-control-majority-strands-data](lost-control-majority-strands-data.md) | With two control disks lost, sound data nodes acknowledged writes that could be neither searched nor backed up. |
| 2 | [lost-delete-keeps-other-writers-value](lost-delete-keeps-other-writers-value.md) | If Debezium lost an item's delete and the id was used again, the new item showed the values that other writers had given the old one, in unmarked replies. |
| 2 | [machine-lost-at-founding](machine-lost-at-founding.md) | A machine that was lost during the first placement left its shards unstarted. |
| 2 | [many-parents-in-one-entry](many-parents-in-one-entry.md) | A round with many large parents, or a split's last fill with large dead letters, could pass the 8 MiB of a log entry and stop its leader. |
| 2 | [many-shards-direct-memory](many-shards-direct-memory.md) | A node with over about 170 search replicas stopped for want of direct memory after a few small edits. |
| 2 | [mapped-read-error-stops-node](mapped-read-error-stops-node.md) | A read error under a mapped index file stopped the whole node. |
| 2 | [mariadb-settings-lose-takedowns-unmarked](mariadb-settings-lose-takedowns-unmarked.md) | With `log_bin_compress`, a cascade or an XA transaction that was rolled back, the topic differed from the database, and no reply said so. |
| 2 | [mass-ban-takes-later-verdict](mass-ban-takes-later-verdict.md) | A takedown of many items by a generated column was staged with the verdict of its later release, so text from under it was served for a moment. |
| 2 | [mass-update-then-delete-bans-items](mass-update-then-delete-bans-items.md) | If over 20,000 parents with a generated column were updated and then deleted, or the connector restarted in between, their items stayed hidden, though none was banned. |
| 2 | [merge-exhausts-small-heap](merge-exhausts-small-heap.md) | A node with a small heap and millions of small items ran out of heap before it throttled. |
| 2 | [merged-source-respells-ids](merged-source-respells-ids.md) | If a PostgreSQL source that had run before took over the tables of another, as in a merge or the rollback of a rename, their `citext` ids were respelled with no question asked, which lifted takedowns. |
| 2 | [migration-without-events-leaves-old-values](migration-without-events-leaves-old-values.md) | Through Debezium, a migration that rewrote a column left the old values served for good. |
| 2 | [missing-topic-counts-as-read](missing-topic-counts-as-read.md) | A misspelt topic of takedowns counted as read. |
| 2 | [missing-topic-stalls-truncation](missing-topic-stalls-truncation.md) | While one of a source's topics was missing, a truncation in another was not carried out, and its rows stayed served. |
| 2 | [mistyped-owner-life-cannot-be-mended](mistyped-owner-life-cannot-be-mended.md) | After one mistyped life in the owner, every edit and the delete were dropped. |
| 2 | [mixed-cluster-confirms-erasure-early](mixed-cluster-confirms-erasure-early.md) | While a node of 0.5.0 led the control group, a node of 0.6.0 confirmed an erasure whose values were still in removed groups. |
| 2 | [monitor-key-sees-hidden-values](monitor-key-sees-hidden-values.md) | `GET /v1/config/change` showed a `monitor` key the ids and values of items that did not convert, hidden ones included. |
| 2 | [moved-child-takes-truncated-childs-value](moved-child-takes-truncated-childs-value.md) | A child that moved to another item got the long value of a truncated child with the same key, and kept it. |
| 2 | [multi-search-flood-fails-gets](multi-search-flood-fails-gets.md) | 48 clients of `/v1/searches` made a healthy node fail a fifth of its gets. |
| 2 | [mysql-snapshot-json-spacing-withholds-rows](mysql-snapshot-json-spacing-withholds-rows.md) | A snapshot of unchanged MySQL rows with a JSON column made them pending. |
| 2 | [naming-a-life-unmarks-old-items-values](naming-a-life-unmarks-old-items-values.md) | Naming a life ended the gap, and left the old item's values on the new one. |
| 2 | [network-change-hides-videos-unmarked](network-change-hides-videos-unmarked.md) | After a large creator changed networks, unmarked replies lacked many of her videos. |
| 2 | [new-backup-command-hides-points-from-old-cluster](new-backup-command-hides-points-from-old-cluster.md) | When this release's `backup` copied a cluster of 0.3.0, that release's `restore` saw only the first point, and after `--keep-days` none. |
| 2 | [new-child-key-after-upgrade-keeps-deleted-children](new-child-key-after-upgrade-keeps-deleted-children.md) | In an upgraded cluster, a child table's new primary key still left deleted children served. |
| 2 | [new-group-passes-negated-filters](new-group-passes-negated-filters.md) | A derived or linked group that hides nothing was absent, and not pending, until its first pass reached an item. A negated filter let that item through, and the reply had no mark. |
| 2 | [new-hide-rule-misses-reused-id](new-hide-rule-misses-reused-id.md) | If a table's group got its `hide_when` after an item was deleted, the id's next item never got its row in that table. |
| 2 | [new-life-loses-to-old-takedown](new-life-loses-to-old-takedown.md) | If a group that can hide starts its versions again for each life, a new item's harmless value loses to the old item's takedown, and does not return when that is lifted. |
| 2 | [new-link-token-misses-items](new-link-token-misses-items.md) | After a linked group was added, a ban's token was satisfied while nearly all the creator's items were still served. |
| 2 | [new-linked-group-serves-embargoed-items-unmarked](new-linked-group-serves-embargoed-items-unmarked.md) | A time of `serve` that was given to a linked group during its backfill hid only the items that the backfill had reached. |
| 2 | [new-primary-key-keeps-deleted-children](new-primary-key-keeps-deleted-children.md) | After a child table got another primary key, deleted children stayed and updated ones doubled. |
| 2 | [new-snapshot-loses-lower-takedown](new-snapshot-loses-lower-takedown.md) | If a row was deleted and inserted again while Debezium had no slot, the new snapshot's row had a lower version and was dropped in silence, even a takedown. |
| 2 | [new-takedown-table-unmarked](new-takedown-table-unmarked.md) | For some seconds after a table was added to a source, replies did not name it. |
| 2 | [newer-life-overtakes-throttled-lines](newer-life-overtakes-throttled-lines.md) | A hidden item of a newer life passed its request's throttled lines, and was then served with the old item's approval. |
| 2 | [next-item-forgets-refused-row](next-item-forgets-refused-row.md) | If another writer used an id again, the new item lacked its rows of PostgreSQL, and was not pending, until the audit passed. |
| 2 | [next-lifes-404-drops-late-takedown](next-lifes-404-drops-late-takedown.md) | If a lookup's 404 for the next item came before the deleted item's takedown, the next item was served. |
| 2 | [next-lifes-input-lifts-verdict](next-lifes-input-lifts-verdict.md) | The next item's captions were classified, and their verdict served the old item. |
| 2 | [no-spare-slot-drops-unread-changes](no-spare-slot-drops-unread-changes.md) | With no room to copy its slot, a new epoch dropped unread changes and opened no gap. |
| 2 | [node-hangs-while-loading-classes](node-hangs-while-loading-classes.md) | A node of two cores could stop for good in its first seconds, while its process lived on. |
| 2 | [node-on-full-disk-cannot-start](node-on-full-disk-cannot-start.md) | If all three nodes reboot while one disk has no free byte, that node can fail to start, and the two sound nodes then serve nothing until it does or an operator vouches. |
| 2 | [notices-miss-takedown-of-reused-id](notices-miss-takedown-of-reused-id.md) | `/v1/feed/notices` never named a takedown that arrived between an id's delete and its new creation, although it hid the new item. |
| 2 | [old-backup-command-spoils-way-back](old-backup-command-spoils-way-back.md) | One more run of an earlier release's `freshet backup`, after the cluster was upgraded, left a folder that that release could no longer restore. |
| 2 | [old-backup-revives-lifted-takedown](old-backup-revives-lifted-takedown.md) | Restoring an incremental backup of 0.2.0 put a long-lifted takedown on a tombstone, where it hid the id's next item. |
| 2 | [old-export-fills-and-hides-new-life](old-export-fills-and-hides-new-life.md) | An earlier life's row, answered `superseded`, gave the living item its times, or a link by which a later ban hid it. No release had it. |
| 2 | [old-export-fills-new-item](old-export-fills-new-item.md) | An old export put a deleted item's value on the new item, below a version that had been served. |
| 2 | [old-spelling-hides-nothing](old-spelling-hides-nothing.md) | After an upgrade from 0.4.0, takedowns in padded, caseless, `SET` or JSON columns were not in force until a snapshot. |
| 2 | [old-value-survives-new-life-during-build](old-value-survives-new-life-during-build.md) | While a `hide_when` was being added, a new life kept the old item's value. |
| 2 | [older-imports-marks-keep-deleted-item](older-imports-marks-keep-deleted-item.md) | A complete import ended a gap and kept a deleted item, because an older export had marked it. |
| 2 | [older-line-passes-refused-version](older-line-passes-refused-version.md) | Without lives, an older line of a deleted item lifted the expiry or the ban that its newest line had left to the next item. |
| 2 | [older-version-lifts-takedown](older-version-lifts-takedown.md) | An older write won against a version that looked like PostgreSQL's, which lifted a takedown or revived a deleted item. |
| 2 | [omitted-field-lifts-takedown](omitted-field-lifts-takedown.md) | An event or a lookup's reply that left out a field which can hide lifted its takedown, embargo, expiry or ban. |
| 2 | [one-bad-result-fails-whole-batch](one-bad-result-fails-whole-batch.md) | One `NaN` in a deriver's reply failed its whole batch, so good inputs stayed pending for minutes. |
| 2 | [one-damaged-record-drops-every-copy](one-damaged-record-drops-every-copy.md) | One damaged byte was copied to every search replica, and one search then dropped them all. |
| 2 | [one-full-disk-blocks-reboot-of-all](one-full-disk-blocks-reboot-of-all.md) | If all three nodes reboot while one disk has no free byte, the two sound nodes serve nothing. Nothing is lost. |
| 2 | [one-unfit-reply-keeps-searches-closed](one-unfit-reply-keeps-searches-closed.md) | One unfit reply of a lookup kept a gap open for good. |
| 2 | [one-upgraded-node-stops-the-others](one-upgraded-node-stops-the-others.md) | One node that was started with a newer release was not refused, and stopped the other two, again at each start. |
| 2 | [only-wrong-copy-deleted](only-wrong-copy-deleted.md) | A search copy that the audit found wrong was deleted before any replacement existed, and wrong copies went on answering if the shard had no other. |
| 2 | [open-transaction-looks-like-empty-topic](open-transaction-looks-like-empty-topic.md) | A topic that began with an open transaction counted as empty, and so as read. |
| 2 | [order-around-404-matters](order-around-404-matters.md) | Around a lookup's 404, some orders of arrival left an item hidden though its takedown had been lifted, or dropped a late value. |
| 2 | [other-block-lifts-standing-block](other-block-lifts-standing-block.md) | An unrelated block lifted a standing one. No release had this bug. |
| 2 | [outdated-verdict-skips-the-yes](outdated-verdict-skips-the-yes.md) | A change that dropped a takedown needed no yes while another group's outdated value hid the item too, and the item was served once the newer value came. |
| 2 | [outdated-yes-is-sent-again](outdated-yes-is-sent-again.md) | The client sent an outdated yes again with a new revision, so a held `resume` lifted a later takedown. |
| 2 | [oversized-group-after-upgrade](oversized-group-after-upgrade.md) | A group that 0.3.0 had grown past its limit failed every read of its item at 32 MiB, and stalled a split in silence at 8 MiB. |
| 2 | [owed-child-lifts-parents-ban](owed-child-lifts-parents-ban.md) | A child that had to be read again lost its link, so a banned parent's item was served. Release 0.5.0 has this bug. |
| 2 | [owed-parents-never-looked-up](owed-parents-never-looked-up.md) | Past 10,000 unpaid parents, a newly announced parent was never looked up, and its items stayed hidden. |
| 2 | [owners-new-hiding-field-is-unmarked](owners-new-hiding-field-is-unmarked.md) | After a Debezium owner with `database` got a new field with `hide_when`, its soft-deleted rows stayed served, and no reply named the source until the comparison had confirmed a difference. |
| 2 | [padded-id-misses-takedown](padded-id-misses-takedown.md) | Through Debezium a `char(n)` id kept its padding, so a takedown under the unpadded id named another item. |
| 2 | [paired-witness-forgets-moved-folder](paired-witness-forgets-moved-folder.md) | A paired node with a full disk let a copy of its partner's folder start, and later formed a majority with the original folder, which lost acknowledged writes. |
| 2 | [pardon-overtakes-takedowns](pardon-overtakes-takedowns.md) | A large transaction that took a banned creator's videos down, and then lifted his ban, served hundreds of them for a moment. |
| 2 | [parent-deleted-while-rule-is-away-loses-ban](parent-deleted-while-rule-is-away-loses-ban.md) | After `config rollback` of a linked group's `hide_when`, a banned parent's items were served for good if its row had been deleted while the rule was away. |
| 2 | [parent-token-returns-early](parent-token-returns-early.md) | `wait_for` with a parent's token succeeded while many of its items lacked the write. |
| 2 | [parents-outgrow-item-limit](parents-outgrow-item-limit.md) | The copies of large parents took an item past its limit of size, which ran its search node out of heap, again at each restart. |
| 2 | [parquet-json-number-follows-decimal-flag](parquet-json-number-follows-decimal-flag.md) | The number `1.234` in a Parquet column of the JSON type was stored as 1234 under `--decimal comma`. |
| 2 | [parquet-null-in-nested-map-gets-other-value](parquet-null-in-nested-map-gets-other-value.md) | In a Parquet map of nested lists, a null value was imported as a number from another row. |
| 2 | [partial-empties-slow-search](partial-empties-slow-search.md) | With `"partial": true`, a search that needed over a quarter of its timeout returned no hits from a healthy cluster. |
| 2 | [partial-event-passes-late-expiry-of-deleted-item](partial-event-passes-late-expiry-of-deleted-item.md) | An id's next item missed a late time, link or takedown of the item before it, if a newer Kafka event had left that field out. |
| 2 | [partition-came-and-went](partition-came-and-went.md) | Rows of a partition that was added and dropped between two looks were served, though the table had none of them. |
| 2 | [passing-name-deletes-live-items](passing-name-deletes-live-items.md) | If a table was renamed and renamed back, the statements under its passing name were dropped, so a reload in between deleted every item. |
| 2 | [paused-hides-dead-source](paused-hides-dead-source.md) | A paused source that had since stopped still said "live changes go on", and never showed the reason. |
| 2 | [pending-verdict-skips-the-yes](pending-verdict-skips-the-yes.md) | A change that dropped a takedown needed no yes while the item also waited for another group, and the item was served once that group came. |
| 2 | [phrase-misses-joined-word](phrase-misses-joined-word.md) | The phrase `"wifi setup"` missed `Wi-Fi setup`. |
| 2 | [phrase-misses-stemmed-joined-word](phrase-misses-stemmed-joined-word.md) | In a field with a language the phrase `"email arrive"` missed `e-mails arrive`, and any phrase missed a word written in more than eight joined parts. |
| 2 | [placeholder-letter-never-replays](placeholder-letter-never-replays.md) | A Debezium update with a placeholder could never be replayed, and its item stayed pending through all later updates. |
| 2 | [postgres-edit-lifts-http-takedown](postgres-edit-lifts-http-takedown.md) | A takedown that was sent over HTTP to a group of a PostgreSQL table was answered `applied`, and the row's next edit lifted it. |
| 2 | [prefix-completes-bare-word](prefix-completes-bare-word.md) | With `prefix`, a query that ended in `C++` matched every word that starts with `c`, and `it's` every word that starts with `it`. |
| 2 | [prefix-lost-after-punctuation](prefix-lost-after-punctuation.md) | Search as one types lost the item at each apostrophe or decimal point, and within Thai words. |
| 2 | [protobuf-list-of-entries-loses-values](protobuf-list-of-entries-loses-values.md) | A Protobuf list of messages whose name ends in `Entry` lost all but the last value of each key. |
| 2 | [protobuf-new-branch-lifts-takedown](protobuf-new-branch-lifts-takedown.md) | An event with a new branch of a Protobuf `oneof` lifts a takedown, where the same JSON is a dead letter. |
| 2 | [purged-history-deletes-item-after-restore](purged-history-deletes-item-after-restore.md) | After a restore, MariaDB's `DELETE HISTORY` could delete a living item. |
| 2 | [qualified-list-separator-lifts-takedown](qualified-list-separator-lifts-takedown.md) | An import with `--list-separator 'mod.labels=|'` split no list, so `blocked|spam` was stored as one keyword and lifted a takedown. |
| 2 | [query-has-no-detour](query-has-no-detour.md) | With fewer than three search copies, a gateway whose link to the only replica at the cut was cut failed its queries for that shard. |
| 2 | [reads-go-back-behind-blocking-snapshot](reads-go-back-behind-blocking-snapshot.md) | Around Debezium's blocking snapshot, or PostgreSQL's repeated initial one, a row could show older values until the stream caught up, if it changed as the snapshot began, Kafka Connect stalled for over 20 seconds, or over 16 MB of changes waited. |
| 2 | [reads-go-back-by-outside-clocks](reads-go-back-by-outside-clocks.md) | Behind a snapshot a row could show an older change, if the database's clock was ahead of Kafka Connect's, or its partition began with a later snapshot. |
| 2 | [reboot-beside-hung-disk-stops-writes](reboot-beside-hung-disk-stops-writes.md) | A node that rebooted while a peer's disk hung waited for that disk, so the cluster took no writes. |
| 2 | [reboot-ends-wait-for-longer-log](reboot-ends-wait-for-longer-log.md) | A node that waited for a witness's longer log could end that wait by a second reboot, through a pairing that its partner had not held. |
| 2 | [recalled-tenure-clears-old-disk](recalled-tenure-clears-old-disk.md) | A rebooted witness dropped its proof that a peer's disk was an old copy, if it first heard of that disk's start from a node that knew less. |
| 2 | [recreation-in-same-life-forgets-floors](recreation-in-same-life-forgets-floors.md) | An item that was created again in its old life forgot its floors, so an older write lifted its embargo. |
| 2 | [refused-atomic-write-applies-later](refused-atomic-write-applies-later.md) | The Java client's first copy of a refused atomic write waited in a paused gateway, and its `add` counted twice. |
| 2 | [refused-atomic-write-lands-on-tombstone](refused-atomic-write-lands-on-tombstone.md) | An atomic write that was refused applied its lines for groups that can hide, if a copy of it came after its item's delete. The id's next item inherited that value, so such a copy could lift a takedown. |
| 2 | [refused-atomic-writes-exhaust-heap](refused-atomic-writes-exhaust-heap.md) | Refused atomic writes stayed on the heap without bound, and killed a shard's replicas together. No release had this. |
| 2 | [refused-children-lift-parents-ban](refused-children-lift-parents-ban.md) | Replacing children with too many served a banned parent's item. No release had this bug. |
| 2 | [refused-children-lose-their-deletes](refused-children-lose-their-deletes.md) | A deleted child went on hiding its item if its transaction took the group past 2 MiB. |
| 2 | [refused-creation-stays-deleted](refused-creation-stays-deleted.md) | If staging refused an `INSERT` under a deleted id, as for its size, correcting the row did not bring the item back. |
| 2 | [registry-without-subject-listing-stops-source](registry-without-subject-listing-stops-source.md) | A registry that refuses to list subjects stopped a source at a key of eight bytes. |
| 2 | [reinsert-overtakes-nameless-delete](reinsert-overtakes-nameless-delete.md) | If a new row took an id before the old row's delete had been staged, the new item kept the old one's other groups, such as its approval. |
| 2 | [reinserted-row-of-reused-id-dropped](reinserted-row-of-reused-id-dropped.md) | When an item and its row in another table were both deleted and inserted again, and the row's revision started again, its events were dropped in silence. |
| 2 | [release-leaves-without-its-mended-title](release-leaves-without-its-mended-title.md) | A transaction that lifted a takedown and then mended the title could serve the old title for a moment, if the title's group had a `hide_when` or a link of its own. |
| 2 | [release-overtakes-mended-title](release-overtakes-mended-title.md) | A transaction that mended a title, lifted its takedown, and touched the row again could serve the old title without the takedown. |
| 2 | [renamed-source-after-finish-changes-unit](renamed-source-after-finish-changes-unit.md) | If a source that 0.5.0 had read was renamed soon after `upgrade finish`, its times began to count microseconds, and every event became a dead letter. |
| 2 | [renamed-source-respells-ids](renamed-source-respells-ids.md) | If a PostgreSQL source got a new name together with a second `citext` table, its items were renamed with no question asked, which lifts their takedowns. |
| 2 | [renewal-makes-revoked-key-first-admin](renewal-makes-revoked-key-first-admin.md) | After a renewal of the certificate without `node/`, whatever key `admin.key` held became the first admin's, and went on working once it was revoked. |
| 2 | [renewal-signs-with-foreign-key](renewal-signs-with-foreign-key.md) | `freshet credentials` replaced a node's certificate with one that nobody trusts, if the authority had expired or `ca.key` was another authority's. |
| 2 | [renumbered-children-are-lost](renumbered-children-are-lost.md) | Renumbering children under a deferrable key lost all but the last. |
| 2 | [reordered-inputs-are-swapped](reordered-inputs-are-swapped.md) | A new order of `from` swapped a service's inputs, and its wrong answers stayed. |
| 2 | [repeated-snapshot-unmarked-before-its-takedown](repeated-snapshot-unmarked-before-its-takedown.md) | A repeated snapshot's gap ended while a takedown was on its way to another partition. |
| 2 | [repeated-snapshot-unnamed](repeated-snapshot-unnamed.md) | Between the first and the last row of a repeated snapshot, replies did not name the source, though rows that had been changed or deleted unseen were still served. |
| 2 | [replaced-row-lifts-unread-takedown](replaced-row-lifts-unread-takedown.md) | If a takedown was a dead letter, a delete and an insert of its row in one transaction served the item between the two. |
| 2 | [replaced-table-misses-events](replaced-table-misses-events.md) | When a table was replaced, the DELETEs and INSERTs that the slot still held for the old one were thrown away. |
| 2 | [replay-after-complete-import](replay-after-complete-import.md) | Replaying a Kafka dead letter from before an `import --complete` can still bring back a row that the import lacked, if the group can hide items, the import's fence was undated, or a backup was restored since. |
| 2 | [replay-brings-swept-row-back](replay-brings-swept-row-back.md) | After `import --complete`, replaying an earlier Kafka dead letter brought back a row that the import lacked. |
| 2 | [replay-drops-updates-of-reused-id](replay-drops-updates-of-reused-id.md) | A plain replay threw away the updates of a reused id, so `--as-new` served the row as it was inserted. |
| 2 | [replay-for-next-life-is-dropped](replay-for-next-life-is-dropped.md) | The replay of a dead letter for a deleted id's next life was answered `deleted` and lost, if its group had never been written. |
| 2 | [replay-revives-row-deleted-with-item](replay-revives-row-deleted-with-item.md) | If a row and its delete were read between their item's delete and the id's next creation, a replay of the row's letter put it on the new item. |
| 2 | [replay-revives-swept-row](replay-revives-swept-row.md) | A dead letter's replay served a row again whose delete compaction had taken, or, in a group that can hide, one that was truncated while the letter named no item. |
| 2 | [replay-revives-truncated-row](replay-revives-truncated-row.md) | Replaying the dead letter of an insert, after its table was truncated, served the row for good. |
| 2 | [replay-serves-item-without-approval](replay-serves-item-without-approval.md) | When PostgreSQL's log was read again after a reconnect, a deleted row of a `required` group landed on the next item with its id, which was briefly served though it never had such a row. |
| 2 | [replayed-omission-lifts-earlier-lifes-takedown](replayed-omission-lifts-earlier-lifes-takedown.md) | A replay of events that left out a field lifted the takedown of an earlier life, though each had been refused for just that. |
| 2 | [replica-identity-index-loses-deletes](replica-identity-index-loses-deletes.md) | With `REPLICA IDENTITY USING INDEX`, each delete went to the id 0, and the deleted row stayed served. |
| 2 | [rerank-stalls-the-node](rerank-stalls-the-node.md) | Sixteen requests with a long `rerank` stopped a node's writes and gets for 20 s. |
| 2 | [reread-after-as-new-serves-deleted-item](reread-after-as-new-serves-deleted-item.md) | After `--as-new`, reading the topic again put the deleted item's values on the new item. |
| 2 | [reread-after-rollback-is-unmarked](reread-after-rollback-is-unmarked.md) | After a field's rollback, replies lacked old takedowns for about 4 s without a mark. |
| 2 | [reread-hides-item-by-discarded-letter](reread-hides-item-by-discarded-letter.md) | When a topic was read again, a garbled event that was long overtaken and discarded hid its item anew. |
| 2 | [reread-of-lone-tombstone-kills-newer-item](reread-of-lone-tombstone-kills-newer-item.md) | Reading a compacted Debezium topic again let an old tombstone delete the newer item. |
| 2 | [resend-after-type-change-is-invalid](resend-after-type-change-is-invalid.md) | After a change of type, the resend of an applied `add` was answered `invalid`, as a different write. |
| 2 | [resent-approval-lifts-next-lifes-takedown](resent-approval-lifts-next-lifes-takedown.md) | A copy of the old item's approval, which named no life, lifted the next item's takedown. |
| 2 | [resent-as-of-row-replaces-newer](resent-as-of-row-replaces-newer.md) | A resent as-of row replaced the acknowledged row that came after it under the same fence. |
| 2 | [resent-changes-pass-for-new-after-failover](resent-changes-pass-for-new-after-failover.md) | Around a failover of MySQL or MariaDB that lost nothing, rows could go back, changes could be dropped, and searches could close. |
| 2 | [resent-children-count-for-next-item](resent-children-count-for-next-item.md) | A resent line of children that named no life was applied to the id's next item. |
| 2 | [respelled-parent-loses-standing-ban](respelled-parent-loses-standing-ban.md) | If the parents' id column became a `citext`, links were spelled in lower case with no question asked, which lifted each ban that had outlasted its row. |
| 2 | [restart-lets-copies-past-room](restart-lets-copies-past-room.md) | After a restart of a node that was short of heap, a fan-out that had waited for room ran on and spent the reserve, so every takedown that added a value was `throttled`. |
| 2 | [restart-on-full-disks-stops-searches](restart-on-full-disks-stops-searches.md) | With under 128 MiB free on two of three disks, restarting those nodes stopped all searches until there was room. |
| 2 | [restore-after-unclean-election-skips-takedowns](restore-after-unclean-election-skips-takedowns.md) | A restore skipped events if its partition had been cut and had grown again since the backup. |
| 2 | [restore-drops-letters-of-removed-source](restore-drops-letters-of-removed-source.md) | A backup left out the dead letters of a source that had been removed, so after a restore nothing was left to replay or discard. |
| 2 | [restore-forgets-id-spelling](restore-forgets-id-spelling.md) | After a restore, a PostgreSQL source took a new spelling of its `citext` ids unasked, so a taken-down item was served under its new id. |
| 2 | [restore-keys-says-admin-revoked-but-it-works](restore-keys-says-admin-revoked-but-it-works.md) | `restore --keys` said that the key admin "is revoked here too", and it went on working. |
| 2 | [restore-lets-corrected-write-return](restore-lets-corrected-write-return.md) | After a restore, a resend of a corrected write applied again, and lifted a takedown. |
| 2 | [restore-loses-sweep-question](restore-loses-sweep-question.md) | A Kafka source that waited for `sources resume` refused it after a restore, so truncated or deleted rows stayed served. |
| 2 | [restore-misses-gap-in-new-partition](restore-misses-gap-in-new-partition.md) | If Kafka dropped a takedown in a partition that was added after the backup, or while the connector was away, no letter said so, and a restore opened with the item served. |
| 2 | [restore-never-opens-for-old-lookup-debt](restore-never-opens-for-old-lookup-debt.md) | One announced id whose lookup never answered kept a restored cluster closed, if the group held a link that could hide. |
| 2 | [restore-opens-before-paused-sweep](restore-opens-before-paused-sweep.md) | If a Kafka source was `paused` for a gap, `restore` opened the cluster during that source's sweep, and items that had been deleted since the backup were served until it ended. |
| 2 | [restore-opens-before-renamed-source](restore-opens-before-renamed-source.md) | A source that was renamed or added while `restore` waited was not waited for, so the cluster opened and served items that had been taken down since the backup. |
| 2 | [restore-opens-before-required-group](restore-opens-before-required-group.md) | `restore` opened the cluster before a `required` derived group was made again, so it exited with 0 and the cluster answered without its items. |
| 2 | [restore-opens-despite-missed-events](restore-opens-despite-missed-events.md) | If Kafka had dropped events since the backup, `restore` opened the cluster and exited 0 without a word, and items that those events had taken down or deleted were served again. |
| 2 | [restore-refusal-outlasts-erasure](restore-refusal-outlasts-erasure.md) | The reason why a restore refused a line could quote a value. The job keeps its refusals in the control group, which erasure does not reach. |
| 2 | [restore-rerun-revives-revoked-key](restore-rerun-revives-revoked-key.md) | A second `restore --keys`, as to open the cluster, brought back a key that the operator had just revoked in the restored cluster. |
| 2 | [restore-serves-another-points-model](restore-serves-another-points-model.md) | A restore served the model that the new cluster had been started with. |
| 2 | [restore-serves-items-hidden-by-derived-group](restore-serves-items-hidden-by-derived-group.md) | After a restore, items that a derived group had hidden were served, while `restore` and `status --check` both exited 0. |
| 2 | [restore-serves-takedowns-while-loading](restore-serves-takedowns-while-loading.md) | While `restore` loaded, and until its sources had caught up, the cluster was ready and served items that were taken down. Also found as `restore-serves-before-sources-catch-up`. |
| 2 | [restore-skips-sources-after-a-change](restore-skips-sources-after-a-change.md) | If the configuration was changed between two runs of `restore`, the second could open the cluster without the backup's sources, and serve what they had taken down since. |
| 2 | [restore-to-other-shape-refuses-resends](restore-to-other-shape-refuses-resends.md) | After a restore into shards of other ranges, writes that the backup lacked were refused as too old when they were sent again. |
| 2 | [restore-waits-for-ever-on-owed-parent](restore-waits-for-ever-on-owed-parent.md) | One parent that stayed owed, in a linked group that can hide, kept a restored cluster closed for ever. |
| 2 | [resume-means-two-things](resume-means-two-things.md) | `sources resume NAME` gave up a former server's slot or lifted takedowns, whichever was waiting at that moment. |
| 2 | [retried-rollback-undoes-itself](retried-rollback-undoes-itself.md) | A rollback that timed out asked to be sent again, and the second one put the bad configuration back. |
| 2 | [returning-source-opens-no-gap](returning-source-opens-no-gap.md) | A PostgreSQL source that was removed and brought back opened no gap, so items that were deleted meanwhile were served until its sweep. |
| 2 | [retyped-field-opens-key-filter](retyped-field-opens-key-filter.md) | After a timestamp became a keyword, a key's `now` was compared as text. |
| 2 | [retyped-key-doubles-children](retyped-key-doubles-children.md) | After a time in a child table's key got more digits, deleted children stayed and updated ones doubled. |
| 2 | [reused-id-owes-unfit-id-for-ever](reused-id-owes-unfit-id-for-ever.md) | If a deleted id was used again, and another table's id column could not hold it, that group stayed pending and the source `retrying`. |
| 2 | [reused-id-served-before-its-ban](reused-id-served-before-its-ban.md) | An item under a deleted id was served for a moment without the rows that its transaction gave it, and so before its creator's ban was checked. |
| 2 | [revoked-key-acts-in-open-request](revoked-key-acts-in-open-request.md) | A revoked key still read new records, and still wrote, through a request that it had opened earlier. |
| 2 | [revoked-key-runs-recovery](revoked-key-runs-recovery.md) | A node that had not heard of an admin key's revocation let that key run `freshet recover`, however long ago the node had last confirmed it. A recovery suspends every key but the one that ran it, so the revoked key became the only one in force. |
| 2 | [rewind-misses-delete](rewind-misses-delete.md) | After the server was put back in time, a DELETE lost to an edit that the server had lost. |
| 2 | [rollback-after-reused-id-loses-embargo](rollback-after-reused-id-loses-embargo.md) | A rollback brought back the takedown of an id that was used again meanwhile, but not its embargo or its link to a ban. |
| 2 | [rollback-forgets-earlier-lifes-takedown](rollback-forgets-earlier-lifes-takedown.md) | A rollback did not bring back an earlier life's takedown. |
| 2 | [rollback-leaves-notices-out](rollback-leaves-notices-out.md) | A reader of notices that read while a group was removed never heard of that group's last changes after a rollback. |
| 2 | [rollback-loses-ban-of-withdrawn-link](rollback-loses-ban-of-withdrawn-link.md) | After `config rollback` of a linked or derived group, or of its `hide_when`, an item that it hid was served for good if the row with its link or inputs had been withdrawn. |
| 2 | [rollback-lowers-derived-version](rollback-lowers-derived-version.md) | A derived group that a rollback brought back could be served at a lower version than before its removal. |
| 2 | [rollback-of-field-hides-kafka-items](rollback-of-field-hides-kafka-items.md) | `config rollback` of a removed field turned good Kafka events into dead letters. Also found as `restore-breaks-filling-a-field`. |
| 2 | [rollback-of-field-loses-kafka-values](rollback-of-field-loses-kafka-values.md) | After a rollback that restored a field, a Kafka source did not catch up, and a takedown stayed lost. |
| 2 | [rollback-of-hide-rule-loses-takedown](rollback-of-hide-rule-loses-takedown.md) | A takedown was erased if its item was deleted while the group's `hide_when` was missing, though the change was rolled back. |
| 2 | [rollback-serves-former-parent](rollback-serves-former-parent.md) | After `config rollback` of a linked group, items were served with their former parent's value, also items of a banned creator. |
| 2 | [rollback-serves-items-hidden-by-derived-group](rollback-serves-items-hidden-by-derived-group.md) | When a derived group with `hide_when` is added, or brought back by `config rollback`, the command says that it is in force while the items that it hides are still served. |
| 2 | [rolled-back-derived-version-goes-back](rolled-back-derived-version-goes-back.md) | A derived group with several inputs was served at a lower version after its removal and a rollback, if the id had got a new life meanwhile. |
| 2 | [rotated-table-deletes-live-items](rotated-table-deletes-live-items.md) | If two tables took turns under three names while Freshet was stopped, reloading the idle one deleted the live items, with what other writers had given them. |
| 2 | [rounded-vector-changes-in-a-restore](rounded-vector-changes-in-a-restore.md) | A vector with a `precision` could come out of a restore with other bytes, so that its resend was a `conflict`, or could be refused by the restore. |
| 2 | [routed-partitions-withdraw-live-rows](routed-partitions-withdraw-live-rows.md) | With a table's partitions routed into one topic, the first load asked about rows that were not missing, and a yes withdrew them. |
| 2 | [row-security-withdraws-items](row-security-withdraws-items.md) | After row security was switched on, each edited item vanished from search, while the source said `running`. |
| 2 | [scan-loses-delete-of-reused-id](scan-loses-delete-of-reused-id.md) | If a deleted id was used again during a scan of the feed, its reader heard neither of the delete nor of the values that ended with it. |
| 2 | [scan-skips-ban-of-announced-item](scan-skips-ban-of-announced-item.md) | A scan of the feed skipped the last change of a linked or derived group, such as a ban, if its input was announced during the scan. |
| 2 | [scores-differ-at-a-switch](scores-differ-at-a-switch.md) | Near the switch to a second index, two nodes gave different scores at one cut, and neither reply said `provisional_scores`. |
| 2 | [searchkit-example-searches-every-collection](searchkit-example-searches-every-collection.md) | The Searchkit example searched every collection that its key reached. |
| 2 | [second-hop-absent-while-first-is-pending](second-hop-absent-while-first-is-pending.md) | While a new item's creator had not been read, its network was served as absent and not as pending. A filter such as `{"network.region": {"not": "X"}}` holds for an absent value, so it would let the item through, in a key too. |
| 2 | [second-hop-stays-pending-in-index](second-hop-stays-pending-in-index.md) | A second hop stayed pending in the index, so negated searches missed a visible item for good. |
| 2 | [second-revocation-revives-first-admin-key](second-revocation-revives-first-admin-key.md) | A revoked first admin key worked again under its own credentials, once that of newer credentials had been revoked too. |
| 2 | [second-type-change-converts-the-first-value](second-type-change-converts-the-first-value.md) | A second change of type converted the value as it was first written, so equal values parted and a ban missed items. |
| 2 | [seconds-lose-to-milliseconds](seconds-lose-to-milliseconds.md) | Versions in seconds and in milliseconds were compared by size, so an older export won and a later event lost. |
| 2 | [seq-of-another-life-is-duplicate](seq-of-another-life-is-duplicate.md) | An `add` for another life under a used seq was answered `duplicate`, though it was never applied. |
| 2 | [serve-stale-reveals-without-yes](serve-stale-reveals-without-yes.md) | `serve_stale` on the group of a `serve` time revealed items, and the plan counted none. |
| 2 | [shared-group-lets-item-pass-its-takedown](shared-group-lets-item-pass-its-takedown.md) | If two collections or clusters read a topic of takedowns under one `group.id`, the slower one could serve a new item before the takedown of the same transaction. |
| 2 | [shrunk-item-stays-hidden](shrunk-item-stays-hidden.md) | An item that had been too large for its parent's copy stayed hidden after it shrank, until its parent or its link changed. |
| 2 | [silent-server-leaves-next-no-time](silent-server-leaves-next-no-time.md) | If the first server of a PostgreSQL URL was silent, the next had a millisecond to accept the connection, so a failover was not followed over a real network. |
| 2 | [skipped-life-lifts-inherited-ban](skipped-life-lifts-inherited-ban.md) | An early child of a life that was then skipped lifted the ban of an earlier life's child. No release had this. |
| 2 | [slow-clock-holds-the-time-unmarked](slow-clock-holds-the-time-unmarked.md) | With `serve`, one slow clock and another node down, the cluster's time stood still. Expired items were served, and no reply said `lagging`. |
| 2 | [slow-read-brings-revoked-key-back](slow-read-brings-revoked-key-back.md) | A node that had confirmed a revocation accepted the key again when an older read of the keys ended after it. |
| 2 | [slow-search-never-answers](slow-search-never-answers.md) | A slow search whose page was over 128 KiB started over until its timeout, while writes went on. |
| 2 | [snapshot-after-unclean-election-keeps-deleted-row](snapshot-after-unclean-election-keeps-deleted-row.md) | After a partition had lost its end, the snapshot that ended the gap kept a deleted row. |
| 2 | [snapshot-at-reused-offsets-keeps-searches-closed](snapshot-at-reused-offsets-keeps-searches-closed.md) | After a partition lost a snapshot's end, the next snapshot was ignored and searches stayed closed. |
| 2 | [snapshot-by-second-connector-withdraws-new-rows](snapshot-by-second-connector-withdraws-new-rows.md) | A sweep withdrew rows that another connector had streamed after the snapshot was taken. |
| 2 | [snapshot-ends-the-gap-in-its-own-middle](snapshot-ends-the-gap-in-its-own-middle.md) | A snapshot ended the gap that an unclean election had torn into its own rows. |
| 2 | [snapshot-shows-old-items-row](snapshot-shows-old-items-row.md) | Unless both tables name a `life`, a new item showed the old item's row of another table in unmarked replies, if the owner's delete event was lost or late, or nothing ordered the two. |
| 2 | [source-unmarked-before-its-backlog-is-served](source-unmarked-before-its-backlog-is-served.md) | Just after a source had caught up, a reply without any mark could lack a change of any age. |
| 2 | [spacing-misses-one-letter-words](spacing-misses-one-letter-words.md) | With `match: best`, `tshirt` did not find "t shirt". |
| 2 | [split-waits-for-removed-linked-group](split-waits-for-removed-linked-group.md) | After the only linked group was removed while its source wrote, a split never ended. |
| 2 | [sql-lookup-case-and-padding](sql-lookup-case-and-padding.md) | A SQL lookup served an item whose citext state was a takedown, and never found a char(n) id. |
| 2 | [sql-lookup-folds-more-than-server](sql-lookup-folds-more-than-server.md) | In a database with the `C` locale, a SQL lookup on a `citext` could give `É` the row of `é`. |
| 2 | [sql-lookup-settings-leak-through-pooler](sql-lookup-settings-leak-through-pooler.md) | Through PgBouncer in transaction mode, a SQL lookup left its settings on a connection that the application then used. |
| 2 | [staging-read-keeps-old-type](staging-read-keeps-old-type.md) | After a change of type, `GET /v1/staging` gave values of the old type, and read-modify-write was refused for good. |
| 2 | [staging-reads-exhaust-heap](staging-reads-exhaust-heap.md) | A burst of `GET /v1/staging`, or of the feed, for large items killed the shard's leader, and then the next. |
| 2 | [stale-input-without-value-leaves-derived-group-served](stale-input-without-value-leaves-derived-group-served.md) | A group was served as current while its `serve_stale` input was pending with no value, even from an earlier life's input. |
| 2 | [stale-link-shows-former-parent](stale-link-shows-former-parent.md) | With `serve_stale`, an item showed its former parent's value, and a banned creator's new items were served. |
| 2 | [stale-write-lifts-left-embargo-after-conversion](stale-write-lifts-left-embargo-after-conversion.md) | After `version_unit` was set, a resent older line was answered `superseded`, and lifted the embargo that a deleted item had left. No release had it. |
| 2 | [stalled-s3-upload-hangs-backup](stalled-s3-upload-hangs-backup.md) | One connection that stopped reading hung a backup. |
| 2 | [stopped-comparison-goes-on](stopped-comparison-goes-on.md) | A comparison with the database that was stopped while it read its topics went on for ever, under its old configuration and beside its successor. |
| 2 | [stopped-merge-forgets-own-spelling](stopped-merge-forgets-own-spelling.md) | If a merge of PostgreSQL sources stopped one with the question about spelling, and a change of its tables then respelled its own groups, it ran on unasked, and takedowns were lost. |
| 2 | [stopped-node-address-captures-new-cluster](stopped-node-address-captures-new-cluster.md) | A cluster took in a whole new one, whose writes then changed its data, if the emptied machine of a node that was stopped without a drain was a seed of the new one. |
| 2 | [stored-padded-id-misses-takedown](stored-padded-id-misses-takedown.md) | An item that 0.4.0 had stored under a padded `char(n)` id from Debezium was hidden only by a takedown with the padding, and nothing said so. |
| 2 | [string-lists-cut-at-commas](string-lists-cut-at-commas.md) | Under `--list-separator 'FIELD=,'`, a string of JSON Lines or Parquet such as `[451,7]` was cut at its commas with its brackets on, and `[]` became a keyword. |
| 2 | [stuck-cut-fills-the-heap](stuck-cut-fills-the-heap.md) | While the cut's keepers were away, each search replica's heap grew with every write. |
| 2 | [suspended-machine-misses-marks](suspended-machine-misses-marks.md) | A machine that woke from a suspension gave stale replies without a mark, and took a revoked key for up to 2 s more. |
| 2 | [sweep-ends-debt-of-too-long-list](sweep-ends-debt-of-too-long-list.md) | A sweep emptied a list that the snapshot had found too long, and ended its debt. The item was then served, although its table had blocks for it. |
| 2 | [sweep-keeps-value-of-recreated-item](sweep-keeps-value-of-recreated-item.md) | A sweep kept another group's value whose row was gone, if its item was deleted or created during the reload. |
| 2 | [sweep-overtakes-snapshots-rows](sweep-overtakes-snapshots-rows.md) | Without Kafka Connect's address, a repeated snapshot's rows were withdrawn until they came, if Debezium sent nothing to their partitions for ten seconds after its last row. |
| 2 | [sweep-passes-waiting-delete](sweep-passes-waiting-delete.md) | A sweep reported a takedown as standing while its delete was waiting, and the letter stayed. After a truncation the delete was refused too, so the item stayed hidden. |
| 2 | [sweep-skips-tombstones](sweep-skips-tombstones.md) | A truncated verdict of a deleted item came back on the id's next item, and the audit called it clean. |
| 2 | [sweep-withdraws-unreadable-events](sweep-withdraws-unreadable-events.md) | A compacted topic's sweep withdrew live items whose events it could no longer read, with no letter and no mark. |
| 2 | [switch-drops-stale-verdict](switch-drops-stale-verdict.md) | A switch of model served an item that only the old model had hidden. |
| 2 | [switch-ignores-edits-during-build](switch-ignores-edits-during-build.md) | An item that was written while a switch's index was built could lose its derived value. |
| 2 | [switch-passes-live-backlog](switch-passes-live-backlog.md) | `config switch` passed while thousands of items lacked the new model's value. |
| 2 | [synonyms-missed-for-toys-and-wi-fi](synonyms-missed-for-toys-and-wi-fi.md) | `toys`, `keys` and `wi-fi` did not find the synonyms of `toy`, `key` and `wifi`. |
| 2 | [synonyms-missed-in-unspaced-queries](synonyms-missed-in-unspaced-queries.md) | A Chinese or Japanese synonym worked only if the viewer typed a space beside it. |
| 2 | [table-renamed-back-keeps-truncated-rows](table-renamed-back-keeps-truncated-rows.md) | If a table keeps its Debezium topic, is renamed and gets its name back, a truncation may leave the rows that were inserted meanwhile served until an operator acts on a dead letter. |
| 2 | [tag-after-text](tag-after-text.md) | `without` a tag served items whose tag had no space before or after it, such as `感想#ネタバレ` and `#PR#広告`. |
| 2 | [takedown-after-lone-tombstone-dropped](takedown-after-lone-tombstone-dropped.md) | If compaction had left only the tombstone of a row's delete, and later only an update of the row that was inserted again, that update was dropped in silence, even a takedown. |
| 2 | [takedown-long-after-a-move-closes-searches](takedown-long-after-a-move-closes-searches.md) | Long after a database had moved, an insert under a once deleted key closed all searches. |
| 2 | [takedown-takes-later-generated-verdict](takedown-takes-later-generated-verdict.md) | If a generated `hide_when` column came from a column that is not mapped, a takedown that was soon lifted was staged with the lifted value, so text from under it was served for a moment. |
| 2 | [takedown-with-no-break-space-is-served](takedown-with-no-break-space-is-served.md) | A takedown that ended in a no-break space hid nothing. |
| 2 | [takedown-without-id-leaves-replies-unmarked](takedown-without-id-leaves-replies-unmarked.md) | A takedown or a delete whose id could not be read was served in replies that named no source. |
| 2 | [text-to-double-loses-digits](text-to-double-loses-digits.md) | A change of type from `keyword` or `text` to `double` changed numbers in silence. |
| 2 | [throttled-but-applied](throttled-but-applied.md) | A write that was answered `throttled` ("not applied") had been applied. |
| 2 | [tie-changes-value-at-same-version](tie-changes-value-at-same-version.md) | A stream write that won a tie with a bulk row was served at the very same version, with other content. |
| 2 | [time-without-zone-ends-embargo-early](time-without-zone-ends-embargo-early.md) | A time of `serve` without a zone was read as UTC, so an embargo west of Greenwich ended hours early. |
| 2 | [tls-command-outlasts-pause](tls-command-outlasts-pause.md) | Over TLS, a woken node applied a command that came on a new connection. |
| 2 | [tombstone-drops-conflicting-pardon](tombstone-drops-conflicting-pardon.md) | While its item was deleted, a pardon at the stored version was dropped with no letter, and the old takedown bound the id's next item. |
| 2 | [tombstone-drops-takedown-behind-partial-event](tombstone-drops-takedown-behind-partial-event.md) | A takedown did not bind the id's next item if it arrived after its item's delete, and after a newer event that left its field out. |
| 2 | [tombstone-drops-update-after-letter](tombstone-drops-update-after-letter.md) | On a deleted item, Debezium's update of a verdict was dropped with no letter if it had a placeholder and followed a dead letter, so a replay left the older verdict on the id's next item. |
| 2 | [tombstone-outbids-epoch](tombstone-outbids-epoch.md) | A row of a deleted item made the connector bid against another source's version, which cost a snapshot or ended the source for good. |
| 2 | [tombstone-with-numeric-key-misses-item](tombstone-with-numeric-key-misses-item.md) | A lone Debezium tombstone with a `numeric` key deleted the key's base64, and the item stayed served. |
| 2 | [tombstone-with-prefixed-key-misses-item](tombstone-with-prefixed-key-misses-item.md) | If a topic's keys were not exactly its ids, a tombstone deleted an id that did not exist, or another item. |
| 2 | [too-many-columns-drops-index](too-many-columns-drops-index.md) | A configuration within the limits made every search replica delete its index, and fail to build another. |
| 2 | [torn-last-frame](torn-last-frame.md) | Damage to the last frames of an only copy's log, together with a reboot, passed for a torn write, so the acknowledged writes in them were lost. |
| 2 | [tried-old-copy-condemns-true-disk](tried-old-copy-condemns-true-disk.md) | An old copy that only waited for its witnesses made them condemn the true disk, whose log was then deleted. |
| 2 | [truncated-row-waits-for-next-item](truncated-row-waits-for-next-item.md) | If a table was truncated while one of its rows waited for an item with a reused id, that item was served with the row for good, and no reply said so. |
| 2 | [truncated-rows-are-served](truncated-rows-are-served.md) | Rows that a transaction inserted and then truncated away were served until the sweep. |
| 2 | [truncated-rows-served-until-answer](truncated-rows-served-until-answer.md) | Values that a truncation may have removed were served until an operator answered its question. |
| 2 | [truncation-overtakes-insert](truncation-overtakes-insert.md) | A row that was inserted just before a truncation stayed served, if its event reached its partition after the sweep. |
| 2 | [truncation-spares-renamed-table](truncation-spares-renamed-table.md) | If a table is renamed but keeps its Debezium topic, a later truncation leaves the rows that were last sent under the old name served, with no dead letter. |
| 2 | [truncation-withdraws-all-tables](truncation-withdraws-all-tables.md) | Without `tables`, one table's truncation withdrew the rows of all tables in its topic. |
| 2 | [truncation-withdraws-other-tables-rows](truncation-withdraws-other-tables-rows.md) | If several tables shared a topic, truncating one withdrew the rows of all, in silence. Release 0.3.0 did not have this. |
| 2 | [twice-reused-id-loses-table-row](twice-reused-id-loses-table-row.md) | If an id is used again twice before its row of PostgreSQL is read, the last item lacks a group with a link or a time of `serve` until the audit, so a ban misses it. |
| 2 | [two-copies-stuck-in-move](two-copies-stuck-in-move.md) | With two staging copies, a disk that was lost while a replica moved stopped the shard for good, though the other copy was whole. |
| 2 | [two-revocations-remove-last-admin](two-revocations-remove-last-admin.md) | Two revocations at once removed the last admin key. |
| 2 | [two-swaps-delete-live-items](two-swaps-delete-live-items.md) | If two tables took turns under the mapped name while Freshet was stopped, reloading the idle one deleted the live items, with what other writers had given them. |
| 2 | [two-tables-with-equal-ids-overwrite](two-tables-with-equal-ids-overwrite.md) | Two Debezium tables with equal ids replaced and deleted each other's items. |
| 2 | [unasked-item-stays-hidden](unasked-item-stays-hidden.md) | A new item that was withheld until its lookup answered stayed hidden for good, because its hold had the stamp of the hold for other spellings. |
| 2 | [unborn-shard-blocks-recovery](unborn-shard-blocks-recovery.md) | If the control group was lost just after a collection was made, `freshet recover` refused for good, because the new shard had no leader. |
| 2 | [uncommitted-state-flashes](uncommitted-state-flashes.md) | A row that a transaction inserted and then hid was served for a moment in its first state, which the database never committed. |
| 2 | [undated-export-ends-gap](undated-export-ends-gap.md) | An `import --complete` without a fence counts as exported when the command starts, so an older file ends a gap whose takedowns it lacks. |
| 2 | [unfenced-export-ends-gap](unfenced-export-ends-gap.md) | A copied old export ended a gap, and with `--yes` withdrew later live writes. |
| 2 | [unfit-child-lifts-parents-ban](unfit-child-lifts-parents-ban.md) | One unfit value in a linking child served a banned parent's item. |
| 2 | [unfit-takedown-at-stored-version-served](unfit-takedown-at-stored-version-served.md) | A garbled takedown at the stored version did not hide its item. |
| 2 | [unlisted-topic-forgets-its-offsets](unlisted-topic-forgets-its-offsets.md) | A topic that left a source's list and came back had no gap for the events that it had dropped meanwhile. |
| 2 | [unmapped-broken-table-ends-its-gap](unmapped-broken-table-ends-its-gap.md) | Taking a broken table out of its source ended its gap. |
| 2 | [unreadable-delete-and-insert-ends-item](unreadable-delete-and-insert-ends-item.md) | While the schema registry lacks a table's new schema, a delete and an insert of one transaction erase the item's other groups. |
| 2 | [unreadable-delete-of-owner-stays-counted](unreadable-delete-of-owner-stays-counted.md) | An item stayed in searches without words, though the owner's event that could not be read was its delete. |
| 2 | [unreadable-link-change-leaves-item-served](unreadable-link-change-leaves-item-served.md) | If an event that moved an item to a banned parent was a dead letter, the item stayed in searches until the letter was replayed. |
| 2 | [unreadable-truncation-is-never-carried-out](unreadable-truncation-is-never-carried-out.md) | A truncation that became a dead letter because the schema registry lacked its schema is never carried out, so its rows stay served. |
| 2 | [unreadable-version-delays-delete](unreadable-version-delays-delete.md) | Debezium's delete of an item became a dead letter if the made-up version in its old row could not be read. The id's next item then had the old one's other groups. |
| 2 | [unsigned-id-served-as-negative](unsigned-id-served-as-negative.md) | Through Debezium, a `BIGINT UNSIGNED` id from 2^63 on was served as a negative number. |
| 2 | [update-after-unfit-event-leaves-no-letter](update-after-unfit-event-leaves-no-letter.md) | A Debezium update with a placeholder that followed an unfit event in one poll was dropped with no letter. |
| 2 | [update-changes-untouched-json](update-changes-untouched-json.md) | The Java client's `update` rounded long numbers in a `json` field that its function never touched. |
| 2 | [updated-then-deleted-parent-bans-items](updated-then-deleted-parent-bans-items.md) | A parent with a generated column, whose row was updated and then deleted before it was read, hid all its items for good, though it was never banned. |
| 2 | [upgrade-keeps-stale-split-copies](upgrade-keeps-stale-split-copies.md) | After the upgrade, copies that 0.2.0 had left in a split shard were served twice, and outlived a takedown. |
| 2 | [upgrade-replays-staged-commits](upgrade-replays-staged-commits.md) | After an upgrade from 0.2.0 under load, reads of a PostgreSQL group went back for about four seconds. |
| 2 | [vector-count-500](vector-count-500.md) | A vector search with `"limit": 0` answered 500 wherever no node had over a quarter of the shards. |
| 2 | [vector-merge-hides-damage](vector-merge-hides-damage.md) | A merge gave a damaged vector file a new checksum, so the damage was never found and its items were missed for good. |
| 2 | [verdict-in-another-case-hides-nothing](verdict-in-another-case-hides-nothing.md) | A deriver's verdict `SPAM` did not match `hide_when: spam`, though the same value from any source does. |
| 2 | [version-overflow-poisons-log](version-overflow-poisons-log.md) | A staging version of 2^63-1 made the next patch a log entry that stopped every replica, at every start. |
| 2 | [waiting-parents-hold-up-edits](waiting-parents-hold-up-edits.md) | While 512 parents' copies waited for room, no other parent's edit reached its items, though it added nothing. |
| 2 | [waiting-parents-stop-imported-takedowns](waiting-parents-stop-imported-takedowns.md) | While 256 parents' copies waited for room, every bulk row of their shard was throttled, imported takedowns and bans too. |
| 2 | [waiting-row-splits-its-transaction](waiting-row-splits-its-transaction.md) | While a changed row with a generated column waited for the log, the changes that its transaction had made to the item before went on, so hidden text could be served for up to 2 s. |
| 2 | [waiting-row-turns-read-events-into-a-gap](waiting-row-turns-read-events-into-a-gap.md) | One row that waited behind a snapshot stopped all commits of offsets, and retention then made a false gap. |
| 2 | [waiting-searches-exhaust-heap](waiting-searches-exhaust-heap.md) | A few hundred waiting requests of 14 kB killed a node with a heap of 1 GB. |
| 2 | [waits-for-drained-peer](waits-for-drained-peer.md) | A node that rebooted after a peer had been drained in its absence waited for that peer for ever. |
| 2 | [way-back-keeps-holds](way-back-keeps-holds.md) | Rows that 0.6.0 withheld for a truncation stayed pending for good after going back to 0.5.0. |
| 2 | [widened-key-leaves-old-id-served](widened-key-leaves-old-id-served.md) | After a key column went from `int` to `bigint`, an update of an id outside the key left the old item served, and a delete closed searches. |
| 2 | [withdrawal-from-removed-group-stops-replicas](withdrawal-from-removed-group-stops-replicas.md) | A withdrawal with a place, for a group that had just been removed, was a log entry that every replica would throw on. |
| 2 | [withdrawn-input-empties-vector](withdrawn-input-empties-vector.md) | An input that a withdrawal kept for a classifier emptied the item's vector for good. |
| 2 | [withdrawn-link-served-after-pardon](withdrawn-link-served-after-pardon.md) | A link that a withdrawal had kept for a ban's sake was served after the ban had ended. |
| 2 | [without-cjk-drops-others](without-cjk-drops-others.md) | `without` with a Japanese, Korean or Chinese word also dropped items that lack the word. |
| 2 | [without-joined-word-loses-symbol](without-joined-word-loses-symbol.md) | `without` joined words that have a symbol also left out the items that lack the symbol: `@john_doe` left out `John-Doe`, and `C/C++` left out `CC`. |
| 2 | [without-misreads-words-beside-cjk](without-misreads-words-beside-cjk.md) | `without` loses the symbol or the hyphen of a word that Japanese, Chinese or Korean follows with no space, as in `C++入門`, and so leaves out the wrong items. |
| 2 | [without-misses-joined-words-among-more](without-misses-joined-words-among-more.md) | `without` three or more joined words served the items that join still more to them: `example.co.jp` left `www.example.co.jp` in. |
| 2 | [without-misses-mention-with-possessive](without-misses-mention-with-possessive.md) | `without` a word with a symbol served the items where `'s` follows it: `@bob` left `@bob's video` in. |
| 2 | [without-misses-possessive-of-joined-name](without-misses-possessive-of-joined-name.md) | `without: @john_doe` did not leave out `@john_doe's video`. |
| 2 | [without-misses-symbol-inside-text](without-misses-symbol-inside-text.md) | `without` a word with a symbol served the items where no space stands before it, or where it is of full width: `#ad` left `#new#ad` and `＃ad` in, and `.NET` left `ASP.NET` in. |
| 2 | [without-mixed-cjk-drops-others](without-mixed-cjk-drops-others.md) | `without` with a Japanese or Korean word that holds a digit or a Latin letter, or with a Thai word, dropped items that have only a piece of it. |
| 2 | [without-sharp-before-cjk-matches-nothing](without-sharp-before-cjk-matches-nothing.md) | `without` a word with `♯` before Japanese or Chinese, such as `F♯短調`, left out nothing. |
| 2 | [without-symbol-drops-bare-word](without-symbol-drops-bare-word.md) | In a field with a language, or in quotes, `without: "C++"` also dropped `C language` and `C# basics`. |
| 2 | [woken-gateway-calls-new-field-invalid](woken-gateway-calls-new-field-invalid.md) | A gateway that had missed a change of configuration answered a good takedown `invalid`, which is final. |
| 2 | [woken-gateway-serves-closed-cluster](woken-gateway-serves-closed-cluster.md) | A node that was frozen when `restore` closed the cluster served items whose takedowns were not loaded yet, and took a write that kept the backup's value out. |
| 2 | [woken-node-lifts-later-takedowns](woken-node-lifts-later-takedowns.md) | A woken node's `sources resume` answered a later question. |
| 2 | [woken-node-replays-drain-and-copies](woken-node-replays-drain-and-copies.md) | A woken node repeated `copies`, `drain` and `config cancel` after they had been reversed. |
| 2 | [writer-close-outlasts-retry-for](writer-close-outlasts-retry-for.md) | While the cluster was away, `flush` and `close` of a full writer blocked for some 16 times `retryFor`. |
| 2 | [writes-outgrow-absent-search-node](writes-outgrow-absent-search-node.md) | While a full search node was down or loading, live writes added values without limit, so after its return every takedown that added a value was `throttled`. |
| 2 | [writes-stop-without-control](writes-stop-without-control.md) | Without a majority of the control nodes, writes stopped after 10,000 changes a shard, though they are promised to go on. |
| 3 | [as-new-picks-late-copy](as-new-picks-late-copy.md) | If a late copy of a deleted item's `create` and the new item's had one version, `replay --as-new` served the earlier one's values, and the other's letter could never be replayed. |
| 3 | [as-of-conflict-gets-wrong-advice](as-of-conflict-gets-wrong-advice.md) | After a conflict under `--as-of`, `import` advised `--correct`, whose refusal advised the same `--as-of`, which conflicts again. |
| 3 | [audit-passes-with-unfit-rows](audit-passes-with-unfit-rows.md) | `audit --sources` exited 0 with "0 could not be checked" while most rows had no value. |
| 3 | [authority-expires-unreported](authority-expires-unreported.md) | A renewed node certificate could outlast its authority, whose end raised no alert. |
| 3 | [avro-field-named-payload-is-refused](avro-field-named-payload-is-refused.md) | Every Avro event was a dead letter if its fields were in a record named `payload`. |
| 3 | [backup-never-ends-during-growth](backup-never-ends-during-growth.md) | No backup completed during a long growth, unless an operator turned splits off. |
| 3 | [backup-reports-another-runs-result](backup-reports-another-runs-result.md) | `backup --full` reported the result of the run that came after it. |
| 3 | [bad-ids-hold-up-lookups](bad-ids-hold-up-lookups.md) | Ids that a SQL lookup refused used up the primary's budget ahead of good ones. |
| 3 | [ban-unserved-age-hidden-by-other-group](ban-unserved-age-hidden-by-other-group.md) | If over 256 changes of one linked group had not spread, `status` did not count a later change of another linked group in that shard. |
| 3 | [ban-waits-behind-parent-import](ban-waits-behind-parent-import.md) | A live ban waited for the fan-outs of a whole import of parents. |
| 3 | [binary-keys-stop-source-without-registry](binary-keys-stop-source-without-registry.md) | With plain binary keys, a source stopped while the registry was down, though it knew every schema. |
| 3 | [block-behind-large-transaction-is-not-announced](block-behind-large-transaction-is-not-announced.md) | Behind a large transaction, a block was not announced if a harmless child of its item followed it. |
| 3 | [block-deleted-during-change-of-keys-stands](block-deleted-during-change-of-keys-stands.md) | A block stood after its `DELETE`, if its table got other keys just before or after that. |
| 3 | [broken-s3-listing-is-not-retried](broken-s3-listing-is-not-retried.md) | One cut reply to a listing failed an import. |
| 3 | [bulk-announcements-starve-live-lookups](bulk-announcements-starve-live-lookups.md) | A bulk job of announcements kept the items of live announcements hidden until its own lookups were done. |
| 3 | [bulk-job-takes-shared-primary](bulk-job-takes-shared-primary.md) | A bulk job of a group that can hide took a primary that it shared. |
| 3 | [bulk-notices-delay-live-lookups](bulk-notices-delay-live-lookups.md) | Live retries queued among a bulk job's lookups. |
| 3 | [burst-of-title-edits-delays-takedown](burst-of-title-edits-delays-takedown.md) | After a burst of title edits, a taken-down item is served for up to ten seconds. |
| 3 | [calls-stay-with-a-lost-carrier](calls-stay-with-a-lost-carrier.md) | If a cut link healed just as the link to its carrier was cut, a shard's changes took over 5 s. |
| 3 | [candidate-applies-entries](candidate-applies-entries.md) | A replica that stood for election while a peer asked for a copy applied entries as a candidate, which stops a node that runs with assertions. |
| 3 | [children-cannot-fill-a-new-field](children-cannot-fill-a-new-field.md) | A child that was sent again with a new field was a conflict. |
| 3 | [children-cannot-fill-new-field](children-cannot-fill-new-field.md) | A field that was added to children could not be filled at their present version. |
| 3 | [chunked-upload-counts-as-head](chunked-upload-counts-as-head.md) | The body of a chunked upload could be weighed as headers, so a small node closed most of the connections that had sent one. |
| 3 | [cold-fleet-multiplies-messages](cold-fleet-multiplies-messages.md) | When 60 simulated nodes all started ten times too slow, without a rehearsal, they sent 1.6 times their usual messages. The scenario allows 1.5. |
| 3 | [complete-import-keeps-rows-from-truncation](complete-import-keeps-rows-from-truncation.md) | A truncation kept the rows that a complete import had corrected, and asked about them. |
| 3 | [connector-waits-behind-unknown-takedown](connector-waits-behind-unknown-takedown.md) | On a full shard, a throttled takedown of an unknown id held up its source's other takedowns. |
| 3 | [console-failed-cancel-freezes-jobs](console-failed-cancel-freezes-jobs.md) | After a Cancel that failed, the console's Jobs page never refreshed again. |
| 3 | [console-misleads](console-misleads.md) | The console gave a restart's time as an arrival, blamed the node for a mistyped key or a `%`, kept its map green beside problems, and could not explain the id `..`. |
| 3 | [correction-across-split](correction-across-split.md) | A live correction of an owed or withdrawn group was refused under a fence from before a split. |
| 3 | [costly-flood-refuses-cheap-searches](costly-flood-refuses-cheap-searches.md) | One client's flood of costly searches got other clients' cheap ones refused, or delayed by seconds. |
| 3 | [counts-earn-room-for-title-edits](counts-earn-room-for-title-edits.md) | After a flood of new counts, a burst of title edits in the same group delayed a takedown by 13 to 15 s. |
| 3 | [credentials-renewal-makes-unusable-folder](credentials-renewal-makes-unusable-folder.md) | Renewing the certificate after `node/` was moved to the nodes reported success, and made a folder that no node starts with. |
| 3 | [csv-braces-no-flag](csv-braces-no-flag.md) | A CSV file with keywords such as `{GUID}` beside a column of `a|b` lists is refused under every flag that reads those lists, though 0.3.0 imports it. |
| 3 | [csv-header-with-line-break-refused](csv-header-with-line-break-refused.md) | A CSV file whose header has a quoted cell with a line break, as a spreadsheet saves a wrapped heading, was refused as having no header. |
| 3 | [csv-row-taken-for-header](csv-row-taken-for-header.md) | A CSV row such as `v4000,ID,country` under `id,country,genre` is taken for a changed header, and stops the import with exit 2. |
| 3 | [csv-word-id-taken-for-header](csv-word-id-taken-for-header.md) | A CSV row with a word for an id, after numbered ids, stopped the import if another cell was `id`, such as a language. |
| 3 | [curl-example-fails-after-restore](curl-example-fails-after-restore.md) | `examples/curl.sh` failed with 400 on any restored cluster. |
| 3 | [damaged-manifest-stops-every-point](damaged-manifest-stops-every-point.md) | One damaged `manifest.json` stopped every restore from its folder and every backup into it, though `points/` had a copy. |
| 3 | [dead-letter-test-looked-too-early](dead-letter-test-looked-too-early.md) | On a busy machine `DeadLetterTest.eventWithoutAVersionWithholdsOnlyWhatCameBeforeIt` could find item `a` pending after its version 2 had been sent. |
| 3 | [debezium-integer-link-refused](debezium-integer-link-refused.md) | Through Kafka, an integer could not fill a keyword, and so no link. |
| 3 | [debezium-ordinary-postgres-values-refused](debezium-ordinary-postgres-values-refused.md) | Through Debezium, infinities, NaN and a NULL in an array were dead letters. |
| 3 | [debt-falls-between-sweep-and-notices](debt-falls-between-sweep-and-notices.md) | A debt made just as hanging retries took a resolver's last place waited until one of them ended. |
| 3 | [delete-at-stored-version-hides-item](delete-at-stored-version-hides-item.md) | Outside the owner group, a topic's delete that named the stored version became a dead letter. |
| 3 | [delete-of-harmless-verdict-hides-new-item](delete-of-harmless-verdict-hides-new-item.md) | An item with a reused id could vanish for two seconds after it had been served, if its harmless row in a table of takedowns was deleted just as the item arrived. |
| 3 | [delete-under-floor-is-false-letter](delete-under-floor-is-false-letter.md) | Under a reused id, a row's delete at revision 1 became a letter that asked for `REPLICA IDENTITY FULL`, which the table had, and left its group pending. |
| 3 | [deleted-item-counts-as-lost-takedown](deleted-item-counts-as-lost-takedown.md) | After an id was deleted, inserted and soon deleted again, the next sweep paused a PostgreSQL source over a takedown that had never existed. |
| 3 | [deletes-do-not-end-throttled-edits](deletes-do-not-end-throttled-edits.md) | Once edits were throttled for a search node's heap, deleting even nine tenths of the items did not end it. Only a restart did. |
| 3 | [delta-protocol-not-read](delta-protocol-not-read.md) | `import` ignored a Delta table's reader features, and read a catalog-managed table at an old version. |
| 3 | [dense-or-small-nodes-are-late](dense-or-small-nodes-are-late.md) | After a start, full nodes and those of one core acknowledged more than they served in 5 s. |
| 3 | [edits-spend-advance](edits-spend-advance.md) | While a shard's search replicas were all away, edits that added nothing spent up to half of the room for new values, so new items were throttled early. |
| 3 | [empty-gzip-part-stops-import](empty-gzip-part-stops-import.md) | One empty gzipped part stopped the import of a folder. |
| 3 | [erasure-changes-a-table-in-use](erasure-changes-a-table-in-use.md) | After an erasure, two nodes can give a hit different scores at one cut, and neither says `provisional_scores`. The matches are right. It ends with the next table of word statistics. |
| 3 | [erasure-misses-entries-kept-for-a-copy](erasure-misses-entries-kept-for-a-copy.md) | An erasure was confirmed while two leaders still had the erased word in `raft/overflow`. |
| 3 | [explain-blames-unread-parent](explain-blames-unread-parent.md) | For an item that was hidden because its parent's copy did not fit, `explain` said that the parent had not been read yet. |
| 3 | [failed-backup-keeps-its-parts](failed-backup-keeps-its-parts.md) | The parts of failed backups stayed until a run succeeded, and could take the room that it needed. |
| 3 | [failing-disk-breaks-compression](failing-disk-breaks-compression.md) | If a node first compressed something while its disk was full or failing, it stopped itself at a later compression, even after the disk had been mended. |
| 3 | [failing-ids-hold-up-lookups](failing-ids-hold-up-lookups.md) | A few hundred ids that the service answered with 403 held up every other lookup. |
| 3 | [failing-lookup-stalls-sender-of-takedowns](failing-lookup-stalls-sender-of-takedowns.md) | When a lookup began to fail, a sender with one request in flight got a takedown in 29 s late. No release had this. |
| 3 | [failing-multi-searches-raise-no-alert](failing-multi-searches-raise-no-alert.md) | `FreshetQueriesFailing` stayed silent while every `/v1/searches` failed. |
| 3 | [false-statements-in-docs](false-statements-in-docs.md) | Thirteen statements or examples of the manual were false, and twelve more contradicted others. |
| 3 | [fan-out-dated-by-leaders-election](fan-out-dated-by-leaders-election.md) | If a change left its shard's log of changes before it was served, `status` called it as old as the leader's election, and raised a false alarm. |
| 3 | [feed-raises-linked-version-after-split](feed-raises-linked-version-after-split.md) | After a split, the feed's records gave a linked group a higher version than search ever served. |
| 3 | [feed-refuses-own-cursor](feed-refuses-own-cursor.md) | The feed refused its own cursor when a scan stopped at a parent with a name of 510 to 512 bytes. |
| 3 | [finish-does-not-name-old-node](finish-does-not-name-old-node.md) | A refused `upgrade finish` did not name the node that still ran 0.5.0. No release had this. |
| 3 | [finished-import-turns-failed](finished-import-turns-failed.md) | A late report turned a finished import into a failed one. |
| 3 | [frozen-test-node-is-gone](frozen-test-node-is-gone.md) | A node that a test had frozen died if the shell that had started the test ended meanwhile. |
| 3 | [frozen-zone-refuses-searches-with-relays](frozen-zone-refuses-searches-with-relays.md) | While a zone was frozen, a fleet that is large enough for relays refused searches, and answered others after over 2 s. |
| 3 | [full-disk-stops-node-at-upgrade-finish](full-disk-stops-node-at-upgrade-finish.md) | A node with a full disk stopped itself when an upgrade was finished. |
| 3 | [generated-insert-slow](generated-insert-slow.md) | An INSERT into a table with a generated column took up to 10 s to be searchable, on an idle cluster. |
| 3 | [gzip-padding-refused](gzip-padding-refused.md) | A gzip file with zeros at its end, which 0.3.0 read, stopped the import with exit 2. |
| 3 | [hot-item-in-two-tables-falls-behind](hot-item-in-two-tables-falls-behind.md) | A burst of transactions that each changed one large item in two tables was served more than 5 s late. |
| 3 | [hot-items-starve-bulk-lookups](hot-items-starve-bulk-lookups.md) | Beside fifty hot items, a bulk job got none of 4,280 requests. No release had this. |
| 3 | [hot-toast-row-stays-pending](hot-toast-row-stays-pending.md) | A row whose changes lack a value, and that changed faster than it could be read again, stayed pending until it rested. |
| 3 | [huge-reranks-hold-up-small-ones](huge-reranks-hold-up-small-ones.md) | Sixteen clients with huge `rerank` expressions made an ordinary one answer 503. |
| 3 | [hung-disk-stops-second-index](hung-disk-stops-second-index.md) | One hanging disk of three kept a second index at 0%. |
| 3 | [hybrid-pages-may-not-fit](hybrid-pages-may-not-fit.md) | Pages of a search with words and a vector could repeat and miss hits. |
| 3 | [import-starves-wait-for](import-starves-wait-for.md) | While items that link to parents of 3 KB were imported, every `wait_for` failed after 10 s. |
| 3 | [init-makes-chinese-titles-unsearchable](init-makes-chinese-titles-unsearchable.md) | `init` drafted Chinese and Japanese titles as keywords, so no search found them. |
| 3 | [insert-without-key-is-skipped](insert-without-key-is-skipped.md) | An `INSERT` under a deleted id, made between two steps of a key's migration, became a dead letter. |
| 3 | [kafka-sweep-keeps-takedown-unsaid](kafka-sweep-keeps-takedown-unsaid.md) | A takedown whose delete was compacted away unread stood after the sweep, with no letter. |
| 3 | [kafka-tests-raced-their-connector](kafka-tests-raced-their-connector.md) | On a busy machine, several tests of Kafka and dead letters could act or assert before their connector was ready. |
| 3 | [kafka-truncation-keeps-takedown-unsaid](kafka-truncation-keeps-takedown-unsaid.md) | After Debezium's truncation of a table of verdicts, its takedowns stood with no letter, and the cluster was healthy. |
| 3 | [key-change-waits-behind-large-transaction](key-change-waits-behind-large-transaction.md) | Behind a transaction of 50,000 rows or more, the old id of a changed primary key stayed current until that transaction was staged, where a deleted one is pending at once. |
| 3 | [keyless-block-outlives-delete-before-upgrade-finish](keyless-block-outlives-delete-before-upgrade-finish.md) | Before `upgrade finish`, a new column made blocks without a key outlive their deletes. No release had this bug. |
| 3 | [keyless-delete-with-generated-column-is-lost](keyless-delete-with-generated-column-is-lost.md) | A block without a key, with a mapped generated column, stood if it was deleted before a new snapshot had reached it. No release had this bug. |
| 3 | [known-status-false-alarm-after-election](known-status-false-alarm-after-election.md) | After an election, `status` called a group far behind although everything was served. |
| 3 | [large-transaction-delays-takedowns](large-transaction-delays-takedowns.md) | A takedown that is committed just after a transaction of millions of rows takes longer than 5 s. |
| 3 | [late-delete-fails-the-simulator](late-delete-fails-the-simulator.md) | The simulator did not know that a delete which loses to a bulk row still ends the earlier item, and reported the ended values as lost. |
| 3 | [late-findings-pass-for-none](late-findings-pass-for-none.md) | If an auditor did not answer within a second, `status` left out the damaged copies that it knew of. |
| 3 | [late-placeholder-of-old-item-false-letter](late-placeholder-of-old-item-false-letter.md) | A deleted item's update with a placeholder became a dead letter, if the id's next creation was read first. |
| 3 | [late-report-fails-restore](late-report-fails-restore.md) | `freshet restore` could exit with 1 and ask to be run again, though the cluster had every part and the restore went on to its end. |
| 3 | [late-value-below-first-announcement-stored](late-value-below-first-announcement-stored.md) | Where an import had overtaken a delete, and a group was announced both before and after it, the deleted item's late value was stored for the new item. |
| 3 | [late-verdict-condemns-new-replica](late-verdict-condemns-new-replica.md) | With two staging copies, a folder from before its node held a shard could be put back unnoticed, and a later restart then gave up the whole replica that had joined on it. |
| 3 | [later-group-escapes-refusal-of-lifeless-owner](later-group-escapes-refusal-of-lifeless-owner.md) | A group that was added later escaped the refusal of an owner without lives, while any edit of that owner's source was refused. |
| 3 | [linked-version-below-its-pending-one](linked-version-below-its-pending-one.md) | A linked or derived group was served below the version at which it had been pending. |
| 3 | [local-node-seems-stopped-at-start](local-node-seems-stopped-at-start.md) | A local cluster could fail to start with "node 0 has stopped" and an empty log, though the node ran. |
| 3 | [lone-multi-search-refused](lone-multi-search-refused.md) | An idle node fails a lone `/v1/searches` every time. |
| 3 | [long-texts-on-new-nodes-are-late](long-texts-on-new-nodes-are-late.md) | New nodes acknowledge more texts of just under 4 KiB than they can serve in 5 s. |
| 3 | [lookups-late-in-overload](lookups-late-in-overload.md) | Under a lasting overload of long texts, acknowledged announcements were served late. |
| 3 | [losing-write-noticed-at-lower-version](losing-write-noticed-at-lower-version.md) | After a correction in bulk, a stream's write that lost to it gave a notice below the version that the feed had already named. |
| 3 | [lost-builder-stops-searches](lost-builder-stops-searches.md) | A frozen builder stopped a first load's searches for 18 s. |
| 3 | [lost-deputy-stalls-key-checks](lost-deputy-stalls-key-checks.md) | After the loss of a zone, some gateways of a fleet with API keys held every request for up to 3.4 s. |
| 3 | [manual-contradicts-itself](manual-contradicts-itself.md) | The manual gave two answers to each of 23 questions. |
| 3 | [moving-letter-counted-as-none](moving-letter-counted-as-none.md) | While a dead letter of release 0.1.0 moved to staging, `status` could count none. |
| 3 | [new-backup-command-fails-on-old-cluster](new-backup-command-fails-on-old-cluster.md) | Against a cluster that was not yet upgraded, each `freshet backup` after the first failed with `unknown parameter 'builds_on'`. |
| 3 | [new-leader-forgets-late-copies](new-leader-forgets-late-copies.md) | If a parent's shard changed its leader just after a slow fan-out, a reply could lack the parent's change for over 5 s without `lagging`. |
| 3 | [new-leader-stalls-on-backlog](new-leader-stalls-on-backlog.md) | A member that was handed the leadership before it had applied its log stalled its node, which was taken for dead. |
| 3 | [next-index-table-scores-old-index](next-index-table-scores-old-index.md) | While queries switched to a rebuilt index, two nodes could score an item differently at one cut, with no `provisional_scores`. |
| 3 | [offline-partition-stops-snapshot-rows](offline-partition-stops-snapshot-rows.md) | An offline partition still stopped the others, if one had a snapshot's row. |
| 3 | [offline-partition-stops-the-others](offline-partition-stops-the-others.md) | A connector that started while one partition had no leader read none of the others. |
| 3 | [old-backup-takedown-lifted-at-same-version](old-backup-takedown-lifted-at-same-version.md) | After a restore of a backup of 0.2.0 or earlier, a put with other content at a takedown's own version lifted it, where the first cluster had answered `conflict`. |
| 3 | [old-manifest-stops-new-points](old-manifest-stops-new-points.md) | Damage to the only manifest of 0.2.0's point made the sound points in `format-4/` be refused too. |
| 3 | [old-release-restore-gets-new-groups](old-release-restore-gets-new-groups.md) | If 0.4.0 had added a point with other groups to a backup folder of 0.3.0, going back to 0.3.0 with the folder's top `groups.yaml` failed on the first `restore`, with exit 2. |
| 3 | [older-file-with-near-column-refused](older-file-with-near-column-refused.md) | `--column state=state` was refused for an older file that had a column `date`, and the advice erased `state` in every file. |
| 3 | [one-cut-two-answers](one-cut-two-answers.md) | A new `weight` or synonym changed unmarked answers at one cut. |
| 3 | [oneof-of-known-branches-is-refused](oneof-of-known-branches-is-refused.md) | Sound Protobuf events became dead letters, if a branch of their `oneof` could hide. No release had this. |
| 3 | [outage-backlog-starves-behind-edits](outage-backlog-starves-behind-edits.md) | After a deriver has answered 500 to everything for a while, the debts of that time are paid slowly as long as ordinary edits go on. |
| 3 | [owed-parent-holds-up-others](owed-parent-holds-up-others.md) | One large creator that stayed owed kept other creators' new items hidden for up to 15 s. |
| 3 | [parallel-writes-pass-item-limit](parallel-writes-pass-item-limit.md) | Requests in flight together took one item past its limit of size. |
| 3 | [pardon-cannot-be-replayed](pardon-cannot-be-replayed.md) | After `delete_pardons` was set as a dead letter advised, replaying that letter did not lift the ban. |
| 3 | [pardon-is-bulk-work](pardon-is-bulk-work.md) | Lifting a ban took 24 to 81 s while other parents kept changing. |
| 3 | [pardon-passes-earlier-edit](pardon-passes-earlier-edit.md) | A creator's pardon overtook the edit that was committed before it, so the former title showed for a moment. |
| 3 | [pardon-passes-waiting-edit](pardon-passes-waiting-edit.md) | A creator's pardon overtook an earlier edit that waited among the `HotItems`, so the former title could show for up to 2 s. |
| 3 | [parquet-null-struct-in-map-drops-next-value](parquet-null-struct-in-map-drops-next-value.md) | In a Parquet map of structs that begin with a list of lists, a null value makes its own row and some sound ones bad rows, with exit 1. |
| 3 | [partial-fails-with-short-timeout](partial-fails-with-short-timeout.md) | While a node with only copies was frozen, every search with `partial` and a timeout under about 80 ms failed with 503. |
| 3 | [partial-fails-with-vector-id](partial-fails-with-vector-id.md) | A search with `partial` failed with 503 if `vector.id` named an item of the missing shard. |
| 3 | [plain-delete-makes-cluster-unhealthy](plain-delete-makes-cluster-unhealthy.md) | In a quiet table of PostgreSQL whose key has several columns, a delete made the cluster unhealthy for some minutes. |
| 3 | [postgres-test-marker-passed-batches](postgres-test-marker-passed-batches.md) | On a busy machine `PostgresWithdrawalTest.veryLargeReloadOfTakedownsLiftsNone` could count a transaction's changes while some of its batches were still on their way. |
| 3 | [protobuf-decimal-of-python-client-refused](protobuf-decimal-of-python-client-refused.md) | A schema that imports Confluent's decimal as its Python client names it could not be read. |
| 3 | [question-ends-before-its-letter](question-ends-before-its-letter.md) | A Kafka source's question could lose its gap for half a second, and for good if the source was removed just then. No release had this. |
| 3 | [rate-limited-service](rate-limited-service.md) | Behind a rate limit that answers 503 with no `Retry-After`, the lookups and derivations of a large burst are paid several times more slowly than in 0.3.0. |
| 3 | [recovery-refused-during-election](recovery-refused-during-election.md) | `freshet recover` refused, and advised to restore a backup, if it met a shard between two leaders. Nothing was lost, and a second run would have worked. |
| 3 | [recreated-topic-forgotten](recreated-topic-forgotten.md) | A Kafka topic that was made again after a restart left no dead letter, if its source had a second topic. |
| 3 | [refused-inputs-delay-new-edits](refused-inputs-delay-new-edits.md) | Past 50,000 refused inputs in a shard, every new edit waited for a round of 30 s to be derived. |
| 3 | [registry-outage-stops-known-schemas](registry-outage-stops-known-schemas.md) | A change of configuration forgets the known schemas, so the source then stops while the registry is down. Replies say so. |
| 3 | [reinserted-letter-outlasts-delete](reinserted-letter-outlasts-delete.md) | If a row was deleted, inserted again as a dead letter with no higher version, and deleted again, its group stayed pending, and its item hidden if the group can hide. |
| 3 | [release-on-a-damaged-store-stops-node](release-on-a-damaged-store-stops-node.md) | A shard's leader whose store had just been damaged stopped its whole node when it heard of a release. No released version has this fault. |
| 3 | [reloaded-blocks-outlive-their-delete](reloaded-blocks-outlive-their-delete.md) | Reloading a table of blocks under new keys paused the source, and a later delete lifted nothing. |
| 3 | [removed-group-lists-debts-without-inputs](removed-group-lists-debts-without-inputs.md) | A deriver that had not yet heard of its group's removal was given that group's debts with no inputs. |
| 3 | [removed-source-keeps-slot](removed-source-keeps-slot.md) | A source that was removed while its database was away kept its slot for good, and nothing said so. |
| 3 | [renamed-column-closes-searches](renamed-column-closes-searches.md) | Renaming a PostgreSQL column that hides nothing closed all searches until its table had been read again. |
| 3 | [renames-spread-once-each](renames-spread-once-each.md) | A backlog of changes to the same parents was spread once for each change, so it was served far later than its items needed. |
| 3 | [replacement-wait-starts-anew](replacement-wait-starts-anew.md) | Each new control leader began the wait for a dead machine again, so frequent elections put off its replacement. |
| 3 | [replay-drops-takedown-of-deleted-item](replay-drops-takedown-of-deleted-item.md) | `replay` threw away a deleted item's unusable letter by comparing its version with another group's. |
| 3 | [resent-letter-restarts-its-connector](resent-letter-restarts-its-connector.md) | If a shard's leader died while a dead letter was on its way there, the letter's connector failed, and began again at its checkpoint. Nothing was lost, but its changes came later. |
| 3 | [restart-waits-too-briefly-for-ports](restart-waits-too-briefly-for-ports.md) | On a crowded machine, restarting a local node that had just been killed failed with "port is in use by another program". |
| 3 | [restore-check-races-audit](restore-check-races-audit.md) | The fault tests' check of a restore could fail though the restored cluster was right. |
| 3 | [restore-fails-on-cut-configuration](restore-fails-on-cut-configuration.md) | An emoji on the 1,025th character of a configuration, or a rare form of YAML, made the text without `sources` unreadable, so that no point could be restored. |
| 3 | [restore-fails-on-long-configuration](restore-fails-on-long-configuration.md) | A cluster with a long but legal configuration could not be restored. |
| 3 | [restore-keys-fails-after-new-credentials](restore-keys-fails-after-new-credentials.md) | `restore --keys` failed with "this is the last admin key" once the credentials had been replaced. |
| 3 | [restore-keys-skips-taken-name](restore-keys-skips-taken-name.md) | `restore --keys` left out a key whose name the new cluster already had, and did not say so. |
| 3 | [restore-of-empty-backup-reports-failure](restore-of-empty-backup-reports-failure.md) | `freshet restore` of a backup without rows now and then said that it had failed, though the restore went on and ended well. |
| 3 | [restore-opens-before-owed-link](restore-opens-before-owed-link.md) | `restore` opened the cluster while the lookup of an item's link was owed, so an item that had moved to a banned parent since the backup was served. |
| 3 | [restore-opens-before-stale-lookups](restore-opens-before-stale-lookups.md) | With a lookup, `hide_when` and `serve_stale`, `restore` opened the cluster before the lookups were paid, and served what had been taken down since the backup. |
| 3 | [restore-rerun-refused-after-last-step](restore-rerun-refused-after-last-step.md) | A restore that was interrupted in its last step could not be run again. |
| 3 | [restore-trips-over-its-own-index-build](restore-trips-over-its-own-index-build.md) | `restore` failed with "another change is under way", and that change was its own. |
| 3 | [restore-waits-for-owed-parent-that-hides-nothing](restore-waits-for-owed-parent-that-hides-nothing.md) | `restore` never opened the cluster if over half of the items were owed a newer value of a `required` parent, though that debt hides nothing. |
| 3 | [resumed-snapshot-false-letters](resumed-snapshot-false-letters.md) | A snapshot that resumed after a crash made dead letters of sound rows. |
| 3 | [rollback-refused-during-upgrade](rollback-refused-during-upgrade.md) | During an unfinished upgrade, the newer release's nodes refused the rollback of a switch of models, which the manual allows. |
| 3 | [s3-retries-end-early-for-many-columns](s3-retries-end-early-for-many-columns.md) | An import of a wide Parquet file gave up on S3 within a second. |
| 3 | [search-flood-on-new-connections](search-flood-on-new-connections.md) | In a flood over 8,000 new connections, a writer's new connection waits up to 16 s. |
| 3 | [searchs-now-follows-its-gateway](searchs-now-follows-its-gateway.md) | `now` in a search's own filter or score was its gateway's clock, however wrong. |
| 3 | [second-change-unmarks-old-weights](second-change-unmarks-old-weights.md) | A second change of configuration unmarked a thawed node's old weights. |
| 3 | [second-copy-from-one-peer-scans](second-copy-from-one-peer-scans.md) | An emptied node with more shards than peers built some of their indexes from staging, which takes many times as long as copying them. |
| 3 | [settled-debt-shows-source-retrying](settled-debt-shows-source-retrying.md) | If a takedown and the `DELETE` of its row waited behind a large transaction, the source said `retrying` for 5 s, with "its row is gone without a DELETE", though nothing was wrong. |
| 3 | [shard-without-replicas-raises-no-alert](shard-without-replicas-raises-no-alert.md) | `FreshetShardLeaderless` stayed silent when all of a shard's staging nodes were down. |
| 3 | [shared-topic-pauses-at-each-truncation](shared-topic-pauses-at-each-truncation.md) | If tables shared a topic, each truncation of one paused the source again about an idle other, even one that was known to be another table. |
| 3 | [silent-replica-ignores-timeout](silent-replica-ignores-timeout.md) | When a SQL lookup's replica went silent, items stayed hidden for 10 s whatever `timeout_ms` said. |
| 3 | [slot-creation-never-times-out](slot-creation-never-times-out.md) | If the server vanished while a slot was made, the connector waited for hours. |
| 3 | [slow-clock-serves-expired-items](slow-clock-serves-expired-items.md) | With one node away and one slow clock, expired items were served, marked. |
| 3 | [slow-connector-takeover](slow-connector-takeover.md) | Once, with 0.3.0, no Kafka event arrived for 10.1 s while the connector's node was frozen; it has not shown again, and its cause is not known. |
| 3 | [snapshot-right-after-mended-settings-does-not-count](snapshot-right-after-mended-settings-does-not-count.md) | A snapshot that was taken right after mending Debezium's settings did not end their gap. |
| 3 | [sound-creators-delete-reported-as-ban](sound-creators-delete-reported-as-ban.md) | With two hops, deleting any creator who had a network raised a false alarm of a standing ban. |
| 3 | [split-restarts-connectors](split-restarts-connectors.md) | Each split of a shard stopped and started every connector, so on busy cores a PostgreSQL commit took 8.2 s to be served. |
| 3 | [split-turns-bulk-lookups-live](split-turns-bulk-lookups-live.md) | A split made a bulk job's debts live. |
| 3 | [split-twice-from-an-old-report](split-twice-from-an-old-report.md) | A shard that was split for its size could be split again at once, though it had only half of its items left. No answer was wrong, but shards are never merged, so every search paid for one more. |
| 3 | [sql-lookup-refused-by-statement-pooler](sql-lookup-refused-by-statement-pooler.md) | A SQL lookup through PgBouncer in statement mode never succeeded. |
| 3 | [sql-lookup-timeout-no-longer-rounded](sql-lookup-timeout-no-longer-rounded.md) | A SQL lookup's `timeout_ms` was no longer rounded up to whole seconds, so a lookup that worked under 0.3.0 could fail for good. |
| 3 | [stale-groups-file-after-upgrade](stale-groups-file-after-upgrade.md) | After an upgrade and a change of groups, `groups.yaml` at the top of a backup folder did not suit the newest point. |
| 3 | [standing-takedown-with-reason-unsaid](standing-takedown-with-reason-unsaid.md) | A takedown whose pardon was compacted away unread stood with no letter, if its value was over 40 bytes. |
| 3 | [starved-node-stays-marked](starved-node-stays-marked.md) | A node that was marked as slow for lack of cores kept the mark for good, if its cores had 65 to 80% of the usual speed. It led nothing, and counted as slow when replicas were placed. |
| 3 | [stream-scans-grown-child-table](stream-scans-grown-child-table.md) | The stream went on reading a child table without an index, however large that had grown, and all changes waited for each scan. |
| 3 | [stuck-debts-delay-new-lookups](stuck-debts-delay-new-lookups.md) | With a `primary_url`, 40,000 unpayable debts made each new debt wait 20 s for its first try. |
| 3 | [table-of-one-row-never-ends-its-snapshot](table-of-one-row-never-ends-its-snapshot.md) | A repeated snapshot marked its source for good if its first table had one row. |
| 3 | [takedown-at-switch-revealed-without-yes](takedown-at-switch-revealed-without-yes.md) | A takedown that is acknowledged just before the switch of a change that removes its `hide_when` is served after the switch, though nobody said yes. |
| 3 | [takedown-past-first-slice-throttled](takedown-past-first-slice-throttled.md) | A takedown or delete that lay past the first 2 MiB of a throttled request was throttled too. |
| 3 | [throttled-edit-holds-connectors-takedown](throttled-edit-holds-connectors-takedown.md) | With under 256 MiB of free disk, a connector's takedown waits behind its throttled edits until there is room. Replies say so. |
| 3 | [transaction-marker-taken-for-compaction](transaction-marker-taken-for-compaction.md) | After an outage, a transaction's marker paused the source with a warning of compaction. |
| 3 | [unanswered-ids-hold-up-lookups](unanswered-ids-hold-up-lookups.md) | Hundreds of ids that a lookup service answers with 503, a closed connection or a timeout delay the lookups of healthy items, which stay hidden meanwhile. |
| 3 | [unknown-takedowns-grow-full-node](unknown-takedowns-grow-full-node.md) | Takedowns of ids that a full node did not hold always passed, so millions of them could grow it past its room. |
| 3 | [unserved-age-resets-on-restart](unserved-age-resets-on-restart.md) | After the restart of a shard's leader, `unserved_ms` called an old unserved takedown new. |
| 3 | [unserved-age-restarts-at-fan-out](unserved-age-restarts-at-fan-out.md) | If a parent's copies reached a shard late, and search was then late too, `status` understated how long the change had not been served. |
| 3 | [upgrade-forgets-slot-of-stopped-source](upgrade-forgets-slot-of-stopped-source.md) | A source that was stopped at the upgrade from 0.3.0, and then removed, kept its slot for good. |
| 3 | [upgrade-refuses-changes-over-rounded-values](upgrade-refuses-changes-over-rounded-values.md) | After 0.3.0 had let a change of type round a value, every later change that builds a second index was refused. |
| 3 | [version-of-digits-is-dead-letter](version-of-digits-is-dead-letter.md) | A version that was a string of digits, as Protobuf's JSON writes a 64-bit number, made each event a dead letter. |
| 3 | [virtual-column-error-stops-snapshot](virtual-column-error-stops-snapshot.md) | One row whose mapped virtual column could not be computed stopped the snapshot. |
| 3 | [way-back-closed-by-next-backup](way-back-closed-by-next-backup.md) | The first backup after the upgrade, into the usual folder, made 0.3.0 refuse that folder, and with it the backup that was taken as the way back. |
| 3 | [way-back-keeps-gap-of-lossy-settings](way-back-keeps-gap-of-lossy-settings.md) | After going back to 0.5.0, a gap that 0.6.0 had opened stayed, and neither of its remedies worked. |
| 3 | [witness-awaited-but-never-asked](witness-awaited-but-never-asked.md) | A node that rebooted in the middle of a move waited for a running learner that it never asked, so `status` told the operator to start a node that was up. |
| 3 | [word-search-waits-for-table-after-table](word-search-waits-for-table-after-table.md) | On slow nodes, searches by words failed with 503 for about ten seconds after a first load, while the cluster was healthy and answered other searches. |

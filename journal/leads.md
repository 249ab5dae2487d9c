# Leads

Testers and fixers, all of them models, noted these by reading or saw them once. None has a case yet.

| Area | Suspected |
|---|---|
| Kafka | A delete that is unread in another partition ends the old item's groups only when it arrives. Inferring it earlier destroyed sound data |
| | A hole of one offset still passes for a transaction's marker, if the stored value has no record left to look for |
| | An early row of a reused id is kept only if both groups come from Debezium, and the delete is more than a lone tombstone |
| | `replay --as-new` of a late copy of an old `create` revives the item with its first values |
| | A frozen broker delayed events by up to 22 s |
| | Debezium's resent rows of a `required` group may count for a reused id. A topic that was missing at a backup gets no `missed:` letter after a restore |
| | In a random workload with placeholders and duplicates, 16 of 800 items were still wrong after two replays, each with a letter |
| PostgreSQL | A frozen primary delayed the promoted standby's commits by 32 to 47 s |
| | A call to staging that is cut or throttled may part two rows that can hide. After a failover, a parent's pardon is not ordered with its items' rows |
| | One catch-up of 45 MB took 75 s |
| | A takedown that was only ever in an idle twin stands, with the source paused |
| | If a table is renamed and remapped during the upgrade's stop, its deletes under the old name are only withdrawals |
| | A source that returns to an earlier name, or is restored from an earlier release's backup, may respell its ids unasked |
| Shards | Items that an earlier release let grow past their limit stay so |
| | With a node cut off, one fan-out took 9.0 s |
| | Parents' copies, and edits of groups that can hide, are never throttled for a search node's heap. A withdrawn row counts as a whole item for room |
| | On a node that is short of heap, 450 wide bans at once took 10.5 s to hide all their items |
| | `wait_for` with a fence does not cover a parent's fan-out, which after an outage of search may not have begun. Only tokens are promised to |
| Searches | With a frozen node, the first searches with `partial` and a timeout under 60 ms got 503 |
| Imports | The first row whose language is `id`, and whose own id is a word after numbers, is taken for a header if the next row gives no clue |
| | CSV with quotes escaped by backslashes is refused, with wrong advice |
| Lookups | With 20 hanging ids after a rate-limited burst, only 947 of 980 sound ids were paid in 80 s |
| Cluster | An emptied sole seed that no member reaches in its first 10 s founds a second cluster. It cannot be told from a first start |
| | Empty nodes whose founders are all founders of another cluster join that one, since they look like its wiped nodes |
| Restores | A backup of 0.2.0 restores the stream values that hide nothing as bulk rows, so other content at the same version wins |
| | An item whose link was emptied lacks the linked group after a restore, where it had one with no fields |
| | A debt that is never paid, of the link of an item that has its owner's value, keeps a restored cluster closed until `--open-early` |
| | `restore` does not wait for the lookups of a `required` group or of the owner |
| | A backup that is taken during an approved sweep does not hold the approval. The `sweep-` letters of 0.3.0 do not keep a restored cluster closed |
| | A removed source's dead letters are in backups, but cannot be listed |

## A check that is looser than in 0.3.0

It followed an intended change of behaviour, and a model that did not write it found it looser.

- `PlantedDamageTest` lets queries fail while every copy of a shard is damaged, and holds back the dropping of copies until the first audit is over.

## Not tried

Unclean elections in Kafka; a hung disk in `freshet faults`; fan-outs on a full disk; more than 48 nodes on one machine; power cuts; the console with keys;
large messages or TLS through a node that carries an assembler's.

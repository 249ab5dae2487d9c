# Leads

Testers and fixers, all of them models, noted these by reading or saw them once. None has a case yet.

| Area | Suspected |
|---|---|
| Kafka | A delete that is unread in another partition ends the old item's groups only when it arrives. Inferring it earlier destroyed sound data |
| | A hole of one offset still passes for a transaction's marker, if the stored value has no record left to look for |
| | An early row of a reused id is kept only if both groups come from Debezium, and the delete is more than a lone tombstone |
| | A table that is renamed and renamed back counts as two. Truncating one table of a shared topic may pause the source every time |
| | `replay --as-new` of a late copy of an old `create` revives the item with its first values |
| | A truncation seems to leave takedowns standing with no letter |
| PostgreSQL | 20,000 transactions in a second, on three items with two tables each and 50 KB of unchanged text, were served after 5.9 s, and by 0.3.0 after 0.6 s. One run each, on shared cores. Alternating groups no longer fold |
| | Behind a large transaction the source says `retrying` for some seconds, with "its row is gone without a DELETE" |
| | Once, after a kill, a release was served before the same transaction's mended title |
| | Rows under a name that a table had only in passing may show until the sweep. A takedown that was only ever in an idle twin may stand |
| | If a table is renamed and remapped during the upgrade's stop, its deletes under the old name are only withdrawals |
| | A source that returns to an earlier name, or is restored from an earlier release's backup, may respell its ids unasked |
| Shards | Items that an earlier release let grow past their limit stay so |
| | On a node that is short of heap, 450 wide bans at once took 10.5 s to hide all their items |
| | Column pages can double together, from 51 to 85 MB in a second. Near the limit that could spend the reserve for takedowns |
| | Live writes that add values still go by the grant of a node that is loading its index |
| | An item whose parent's copy was left out stays hidden after it shrinks, until its parent or link changes |
| | `unserved_ms` may be overstated once a change has left the log |
| | `wait_for` with a fence does not cover a parent's fan-out, which after an outage of search may not have begun. Only tokens are promised to |
| Searches | With a frozen node, the first searches with `partial` and a timeout under 60 ms got 503 |
| Imports | The first row whose language is `id`, and whose own id is a word after numbers, is still taken for a header |
| Cluster | An emptied sole seed that no member reaches in its first 10 s founds a second cluster. It cannot be told from a first start |
| | Empty nodes whose founders are all founders of another cluster join that one, since they look like its wiped nodes |
| Restores | A backup of 0.2.0 restores the stream values that hide nothing as bulk rows, so other content at the same version wins |
| | An item whose link was emptied lacks the linked group after a restore, where it had one with no fields |
| | A debt that is never paid, of the link of an item that has its owner's value, keeps a restored cluster closed until `--open-early` |
| | `restore` exits 0 and says nothing while a source is `paused` |
| | A removed source's dead letters are in backups, but cannot be listed |

## Checks that are looser than in 0.3.0

Each followed an intended change of behaviour, and a model that did not write it found it looser.

- `PlantedDamageTest` lets queries fail while every copy of a shard is damaged, and holds back the dropping of copies until the first audit is over.
- No test replays a letter after a change of `paths` on a running connector, or counts a letter while it moves.

## Not tried

A failover of a Kafka broker or of PostgreSQL since the connectors' last fixes; a hung disk in `freshet faults`; fan-outs on a full disk; more than 48 nodes on one machine;
0.3.0's Java client as a library; the console's buttons; Delta tables, by a tester; large messages or TLS through a node that carries an assembler's.

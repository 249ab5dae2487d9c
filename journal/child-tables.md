# Child tables

## The problem

A trial on a normalised schema needed three extra tables and eight triggers, only to roll tags, blocks and captions up into one row for each video.

## Where the children are stored

| Option (only the last was built) | Trouble |
|---|---|
| A row for each child, which staging spreads to its item as it does a parent | The spread comes after the write. So replacing an item's tags, or a block and a title, could not show at once |
| A cell for each child in the item's row | A row is copied on every change of any group, so 10,000 children would slow its counters |
| **One value for the group: a plain list for each field, and a ledger of keys and versions** | Chosen. Hiding, derivations, keyword filters, facets, packing, splits and second indexes needed no change |

The ledger has each child's length in each list, so a change copies its neighbours' bytes and decodes none of their values. The log entry has only the change.
But the whole value goes to the search replicas, and its lists are indexed again. So the cost after staging follows the item's children, and not the change. The figures are below.

## The item of a deleted row

Under the default replica identity, a delete or a move gives only the child's key.

| Option | Trouble |
|---|---|
| Demand `REPLICA IDENTITY FULL` | It changes a production table. Where it is set, it is used |
| Ask every shard for the key | A delete would cost a message to each node |
| A map in the connector's memory or folder | It is lost with its node |
| Read the map from staging, and write it once the items have heard | A snapshot's row can land between that read and the delete, and then stays for good |
| **Write the child's own row first, and let it remember the items that it has left** | Chosen. Every step can be repeated after a crash, and a snapshot's row that loses there is left out |

For PostgreSQL that row holds only the item's id. For Debezium it holds the whole child, and the connector treats the table as one of parents.
So the order of the log, snapshots, truncations, placeholders and dead letters needed no second version. The price is that staging holds those values twice.

## Tombstones

An application that replaces all tags at each edit would fill the group with tombstones. PostgreSQL's connector says up to which position staging has every commit, and the tombstones below that become one floor.
It must not say so during a snapshot, and the rule ignores it while the group is owed: a reading from the table is older than the deletes that came meanwhile, and would lose its live rows to the floor.
Debezium's partitions have no common position. There the child's own row is the tombstone that never expires, and the item keeps the newest 4,096.

## A table without a key

A hash of the values fails for equal rows, and a count for each hash needs an exact start, which a snapshot beside the stream does not give. So each change makes the item owe the group, and its rows are read again.

## Blocks that are not read yet

An item that changed during the first snapshot used to owe its blocks. Now it waits under [one rule for all that can hide](first-reads.md). That costs no outage, but reaches only items that come through the same source.
For any others the source opens a gap. Hiding every item by a flag would answer searches with empty pages, and would need a pass over all records to end.

## Lists of numbers

Only a list's lowest and highest fit a column. They answer sorts and open ranges. Any other range, and equality, use keywords that order as the numbers do.
`some` takes its candidates from the lists and checks them in their records, so it needs no index of its own.

## Figures

One node on three cores of a busy machine, with five children for each item. Each is one run, and gives the node's CPU time without its compiler's, until the change is searchable.

| | 20,000 items | 200,000 items |
|---|---|---|
| A snapshot's child, with the item in its key | 22 µs, 37,000 a second | 17 µs, 54,000 a second |
| A snapshot's child with a serial key, in scattered order (this includes reading the first table again) | 75 µs | 60 µs |
| A transaction of one row: the owner's | 45 µs | 46 µs |
| A child's, with the item in its key | 59 µs | 58 µs |
| A child's, with a serial key | 93 µs | 64 µs |
| Counting two plain conditions, with 1,600 and 19,600 matches | 6 ms | 6 ms |
| Counting `some` among the same | 9 ms | 64 ms |
| The first ten of `some` | 5 ms | 6 ms |

| The item's children | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| One child's change over HTTP, 100 lines a request | 118 µs | 93 µs | 235 µs | 1,270 µs |

The last was 2,190 µs before neighbours were copied in runs. It is about 0.12 µs for each child that stays. To end that, the value would have to be stored and indexed in pieces.

# Kafka, and events that cannot be used

## Reading while staging

The first connector polled, staged and waited, in turn (commit 6c5d838). Its offsets were safe to commit
at any poll, which was pleasant, but large events missed the target of 80,000 a second. It now decodes
one poll while the last is being staged, and commits only the offsets that came back from staging.

`bench-sources --connectors 500000`, with staging replaced by a 10 ms delay, and the broker and the
connector sharing 4 cores of a busy machine:

| Events | In turn | Overlapped |
|---|---|---|
| engagement (two numbers) | 182,800 a second | 259,900 |
| catalog (a title, a description and four more fields) | 68,600 | 123,300 |

More batches in flight would be faster still, but Debezium's unchanged values need order.

## Taking over

An ordinary group member that is killed holds its partitions until its session ends, 45 s by default.
Assigning partitions by hand avoids that, but gives up the group's tools and new partitions. The
connector is a static member under one fixed name: the control group picks the node, and the broker
hands the partitions to the newcomer at once and fences the old one.

That held up to 0.3.0. A static member can be handed an outdated assignment, so the reader now [assigns itself every partition](places.md#whose-offsets-count).

## A bad event with no version

"Never leave an older value served as if current" is easy when the version can be read: announce it.
When only the item can be read (broken JSON under a good key), there is nothing to announce.

| Option (weighed) | Trouble |
|---|---|
| Do nothing | A garbled takedown leaves the item up. |
| Announce the stored version + 1 | With versions of several parts, the source's real next version may be lower than that, and would stay hidden. |
| Announce a fifth part above the stored version | Sources have at most four parts, so it is below anything they can send next. But a replay after a crash would withhold whatever newer value had arrived since. |
| **The same, recorded in the letter first** | Chosen. A replay finds the letter, and announces the same version again. |

The fifth part was a count at first, which went wrong in three ways. Replaying an earlier letter put its value above a later
letter's placeholder. Two letters of one batch shared a count, so discarding either served the old value. And a discarded letter's
placeholder could withhold a replayed value for good.

| Option (weighed) | Trouble |
|---|---|
| Index the letters by item | A second set of keys, in backups and upgrades too, and a read for each letter of a flood |
| Skip a letter while a later one withholds | One replay no longer clears a flood, and an earlier letter may hold the higher version |
| **A stamp that no other letter has, carried above each replayed value** | Chosen. It costs two reads of rows for each page of letters. |

A race was left: a letter that arrived between a replay's read of that item and its write was not carried. It struck 1 item of 5,000 in one run.
No order of reads and writes from outside closes it, so the carrying is now part of staging's write rules.

## Where letters live

One wrong path in a mapping makes every event a dead letter, so a flood is an ordinary mistake. 0.1.0 kept
letters in the control group's 32 MiB, capped them at 2,500 a source, and dropped the rest.

| Option (weighed; only the last was built) | Trouble |
|---|---|
| Keep only ranges of offsets, and read the topic again | Retention deletes the events, and a change log cannot be read twice. |
| A Raft group of their own | It needs its own placement, healing and upgrade. |
| Rows with reserved ids | Each takes a sequence and wakes the assembler, and a row can never be removed. |
| Side keys, spread over all shards | Every list and every `status` asks every shard. |
| **Side keys in the shard of the source's name** | Chosen. One shard's disks carry a source's flood. |

Letters ride in the shard's log as one more source of live writes, so admission keeps them fair. They take
no sequence. An ordinary change pays one test of a flag for each batch.

Some bound is needed, or a mistake fills a shard's disks. At the bound, "never blocks" and "never lost"
cannot both hold. The source waits, at 8 GiB, since being throttled is allowed and dropping is not.

A replica on 0.1.0 would skip the new entries, and could lead the shard after its upgrade without them. So
letters go to the old place until every member is upgraded, and move at the first use after that.

One trial by script, on three nodes with heaps of 1.5 GB that shared a busy machine with the broker. It began on
0.1.0 with 100 letters, added 100 while one node was still on it, and listed all 200 after the upgrade. Meanwhile one client
wrote over HTTP, a change at a time:

| Step | Took | That client's acknowledgements: p50, p99, max |
|---|---|---|
| Nothing else (4 s) | | 11, 24, 49 ms |
| 1,000,000 bad events become letters | 36 s | 9, 48, 121 ms |
| All three nodes are killed and started | | (all 1,000,200 letters were there) |
| The mapping is corrected, and all are replayed | 65 s | 10, 45, 94 ms |

A search then counted 1,000,200 items. `DeadLetterFloodTest` does this with 20,000, and splits the shards as well.

A flood on a group with a lookup or a table leaves debts that nobody can pay. A resolver remembers 50,000, and used to forget the oldest.
In a sweep that is always the next one needed, so with 60,000 every retry passed for a first try. Remembering all would not
help new debts either, since a sweep of a million takes over 10 s. So the rest now share one pause, and while there are any, a second resolver
finds new debts in the shard's notices. That needs no new message, and costs nothing until then. `ManyDebtsTest` shows both.

One trial by script, on one node with one shard on a busy machine: 300,000 debts that a batched HTTP lookup never pays, and then, for 30 s,
one new announcement after another whose value appears 100 ms later.

| | Ids asked a second | Until the new value is served: p50, max |
|---|---|---|
| 0.1.0 | 362,000 | 0.52, 1.03 s |
| With rounds | 56,000 | 0.14, 0.20 s |

## What real Debezium sends

The first tests used events written by hand. Debezium 3.2.2's embedded engine, run against PostgreSQL 15
with four sets of settings, showed these faults. Its output is now the tests' input.

| Column or event | It sends | 0.1.0 did |
|---|---|---|
| `date` | `20513`, in days | served 20 seconds past 1970 |
| `timestamp` | microseconds | refused most, and put 1971 in the year 3131 |
| `date` as `isostring` | `2026-03-01Z` | refused it |
| `numeric` | base64 | refused it, or served the base64 as a keyword |
| unchanged `int[]`, `bytea`, `uuid[]` | three more placeholders | stored the placeholder |
| a delete, by default | the row at revision 7 as `"rev": 1`, the column's default | lost to version 7, and served the deleted value for good |
| unchanged `real[]` | `null` | cleared the field |

The event alone cannot tell that `null` from a real one. Keeping the old value would serve a removed one, and refusing every such event would
stop a table whose vectors are mostly missing. But a field that was null before is null either way, and a whole old row
has the value in it. So the stored row is read, for these events only, and just the rest are withheld.
The first version still cleared a vector on replay: a batch folded the value into the letter's announcement, so staging never had it.

Treating every delete that loses as suspect would withhold good values whenever a crash replays a delete
and a later insert. So only one at version 0 or 1 is.

## A topic that was created again

A consumer keeps its position when a topic is replaced. If the new topic has already passed it, the first
events are skipped with no error. The consumer does not show topic ids, so an admin client fetches them, and
each committed offset carries its topic's id. The same check replaced the ping for dead brokers. Positions
repeat in the new topic too, and an old letter there would have stood in for a new one.

## A frozen node that was gone

The first run of `SourceCrashTest` failed because a node that it had frozen was gone when it came to
wake it. The nodes' logs had been deleted with the test's folder, which is now kept on failure.
The likely cause is in [frozen-test-node-is-gone](bugs/frozen-test-node-is-gone.md).

## A test that stopped at 1,443 of 3,000 events

The flood test once timed out with the connector running, idle and in step with the broker. The test sends
to a topic the moment it is made, and ignored the producer's results. That fits KAFKA-15591: a first batch
is refused because the partition has no leader yet, the second is taken, and the first is retried until it
expires. A trial with no Freshet in it bears that out. Of 400 new topics that were sent 3,000 events at once, 4 stuck for the 3 s that it waited,
with 1,102, 1,441, 1,795 and 2,402 events on the broker. With the wait below, none of 400 did. The test is in `KafkaTest`. The testbed now
waits until each new partition answers, and the test flushes its producer before the connector starts.

## A bad event must not slow its stream

The promise check mixes four unreadable events a second into its Kafka topic. In the first seconds of load, on cold nodes, a call to staging
takes 1 to 2 s, and Kafka's changes then took up to 10.4 s while every other source stayed under 5.

The first guess was that the letters waited behind the throttle, so a few now pass it (`639ec47`). That did not cure it. A batch with a bad
event made three or four calls in turn: the changes, a look for letters that 0.1.0 had left, a read of the room, and the letter. Now a letter
that names no item is written beside the changes, the look is made ahead, and the room is read once a megabyte (`91f3164`). A letter that names
an item still follows the changes, since what it withholds depends on them.

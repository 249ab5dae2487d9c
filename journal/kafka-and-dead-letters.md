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

## A bad event with no version

"Never leave an older value served as if current" is easy when the version can be read: announce it.
When only the item can be read (broken JSON under a good key), there is nothing to announce.

| Option (weighed) | Trouble |
|---|---|
| Do nothing | A garbled takedown leaves the item up. |
| Announce the stored version + 1 | With versions of several parts, the source's real next version may be lower than that, and would stay hidden. |
| Announce a fifth part above the stored version | Sources have at most four parts, so it is below anything they can send next. But a replay after a crash would withhold whatever newer value had arrived since. |
| **The same, recorded in the letter first** | Chosen. A replay finds the letter, and announces the same version again. |

## The cap

Letters were first capped at 100,000 a source, which would have filled the control group's 32 MiB and
left no room for new checkpoints, jobs and keys. One wrong path in a mapping makes every event a dead letter, so
that is an ordinary mistake. The caps are now 2,500 and 5,000, with long events for the first 500
only. Past them the value is still withheld, but the event is only in its source. That is a real
limit on "kept durably"; the way out would be to keep letters in staging's shards.

## An unexplained failure

The first run of `SourceCrashTest` failed because a node that it had frozen was gone when it came to
wake it. The nodes' logs had been deleted with the test's folder, which is now kept on failure.
It did not happen in the five runs that followed, and we do not know the cause.

## A test that stopped at 1,443 of 3,000 events

The flood test once timed out with the connector running, idle and in step with the broker. The test sends
to a topic the moment it is made, and ignored the producer's results. That fits KAFKA-15591: a first batch
is refused because the partition has no leader yet, the second is taken, and the first is retried until it
expires. The run kept no producer log, so this is the likely cause and not a proven one. The testbed now
waits until each new partition answers, and the test flushes its producer before the connector starts.

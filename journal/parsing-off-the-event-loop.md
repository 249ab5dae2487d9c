# Parsing large writes on a worker

## The problem

A node of two cores has one event loop for HTTP, and its thread goes before the index's. In a flood it parsed whatever came, although the leaders then throttled much of it. Searches waited behind that in the same loop, and the index got less CPU just when it was the limit.

## The options

| Option | Why not, or why |
|---|---|
| Turn live requests away unparsed | A takedown in such a request must still pass |
| Hold a throttled reply back | It slows only senders that wait, and delays their next takedown |
| A window for each gateway, as bulk rows have | A second controller in front of the leader's |
| **Parse and encode on a worker of usual priority** | Chosen. It then shares the cores fairly with the index, so a flood slows its own reading. It needs no limit to tune |

Requests of up to 96 KiB stay on the event loop, where they take under a millisecond. Bulk rows have a worker of their own. Lines now point into the chunks that brought them, so bulk rows are copied once less.

## Measured

One new node of two cores with three shards was offered 600,000 changes a second over 30 connections, once each, with a profiler attached on a busy machine.

| | Before | After |
|---|---|---|
| Changes taken a second | 35,800 | 36,900 |
| Lines throttled and sent again, a second | 19,700 | 2,900 |
| A search's median, ms | 128 | 42 |
| From the acknowledgement until searchable, median, ms | 388 | 129 |

## Wrong guesses

- **The flood's 4.3 s from the acknowledgement were mostly the benchmark's own.** It looked for a probe again after a tenth of the time since the probe was *due*, and after 40 s of a flood that is 4 s. Runs of 20, 28 and 40 s gave 1.9, 2.7 and 3.7 s.
  Now only one second from before the acknowledgement counts. Probes that are acknowledged within a second are timed as before.
- Attaching the profiler stalls searches for seconds. That looked like a wait for the count of words, and went away without the profiler.

## What bounds changes flat out

One node of two cores took 133,000 changes a second, at 15 µs each. The index's writers had 24% of the CPU, the loop 24, HTTP 16, the compiler 12, storing rows 7 and lookups 5. No method of Freshet's had over 2.1%.
By arithmetic on that profile, every small saving that I found would give three nodes about 4% together, so none was made. A copy writes about 480 bytes to its disk for a change.

## Every way in

One node of two cores held 100,000 items in three shards, with 5,000 parents. Each way ran once for 6 s, in this order, and its time includes the wait until the last change is searchable. CPU is the node's, without the compiler.

| Way | Changes a second | µs each |
|---|---|---|
| HTTP, a number in batches of 2,000 | 182,000 | 8 |
| The Java client: a number; an `add`; a title | 206,000; 116,000; 123,000 | 7; 13; 13 |
| A title and a new link | 52,000 | 29 |
| A child | 77,000 | 21 |
| **A parent of 20 items** | **2,600** | 461 |
| The same, [mended](bugs/renames-spread-once-each.md), on a busier machine | 15,200 | 77 |
| One writer that waits for each answer; sixteen | 700; 2,100 | 860; 325 |

`bench-sources --connectors` ran once on such a node too, with 300,000 or 500,000 rows. Each row is a new item and the node is cold, so its CPU holds the compiler's.

| Source | Rows a second, once warm | µs each |
|---|---|---|
| A PostgreSQL table's snapshot | 38,000 | 80 |
| Kafka: numbers in 3 partitions; in 800; catalog events | 59,000; 58,000; 33,000 | 46; 55; 83 |
| Debezium's events with schemas, in 1 partition; in 24 | 19,000; 20,000 | 141; 169 |

The last row could not be run at first, since its source lacked two settings that have become required. It is the worst gap that is left, and was not profiled.

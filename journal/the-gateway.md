# The gateway: parsing, memory and errors

## The problem

The whole cluster has about 50 µs of CPU for a change, and every change enters as JSON. The gateway
is also the only place that can refuse a value: once staging has acknowledged it, it must index on
every replica for ever. So the reader has to be strict and nearly free, and a flood of requests must
neither fill the heap nor hold up a takedown.

## Parsing

One Jackson streaming parser for each line goes straight to the canonical `Fields` encoding, with no
tree. A parser for the whole body would save its set-up, but cannot go on after a broken line. The
set-up turned out not to matter, so that was never built. `freshet bench-intake`, thread CPU time, median
of 15 rounds, on a machine that was otherwise fully loaded:

| Line | Bytes | µs |
|---|---|---|
| engagement | 87 | 0.87 |
| catalog | 474 | 5.0 |
| embedding, 128 numbers | 1,018 | 10.2 |
| the workload's mix | 171 | 2.2 |

In a profile of one node of three, at 15,000 changes and 200 queries a second on shared cores, the HTTP
thread had 9% of the samples: 1.1% for reading changes, and 4% for parsing and rendering queries and
replies. The JIT compiler had 42%. At 40,000 changes a second and only the probes' queries, the thread had 10%, of which
2.3 points were the reader and no method more than 0.4. So no more work went into the parser.

Keys may come in any order. When `fields` precedes `group`, a second parser looks ahead for the group,
so only such lines pay for it.

Two rules exist only because of what would happen later. Half a surrogate pair turns into `?` when it is
encoded, so two different keywords would become one. And `-0.0` is stored as `0.0`, or a resend that
spelled it the other way would be a `conflict`.

A number in a timestamp field is milliseconds. Telling seconds from milliseconds by size was considered,
and dropped: it misreads every time from 1966 to 1973 without a word.

## Memory

A body is parsed chunk by chunk as it arrives, so a 32 MiB request never blocks the event loop, and is
written only at its end, so a request that breaks off or passes a limit applies nothing.

When memory runs out, the natural answer is one 429 for the request. But the interface promises an
answer for each line, so the gateway goes on counting lines without parsing them, and answers each
`throttled`. Only a suffix is ever throttled, which keeps one item's changes in order.

| Try | Result |
|---|---|
| One budget, which bulk may fill to a half, live writes to 7/8 and small requests wholly; a request that is alone always fits (commit 8348251) | A test held one large bulk upload open, and a takedown was throttled. "Alone always fits" had let the upload take the reserve |
| A pool for each kind of request, with the same exception inside each pool | The takedown is applied. Kept |

The exception cannot simply go: without it, a large request would be refused for ever by a small node.

We expected a client that pipelines requests and never reads to pile replies up in memory, and meant to
guard against it. A trial showed that Vert.x already stops reading: of 30,000 requests it answered 153.

## A fence that could do harm

An as-of fence from another cluster, or a mistyped one, may lie in the future, and its rows would then
overwrite live writes that the file does not hold. The gateway checks each new fence against the shards'
heads, and refuses one that is ahead or does not name every shard.

## The feed

The feed keeps no state and no queue: its cursor is a fence, plus the position of at most one scan. Notices
come from a shard's ring, or from a scan once the ring has moved on. Records are read linearizably and go
through the assembler's own `RecordBuilder`, so they cannot show a value older than one announced. Reading
them from the index instead would make a deriver wait for the cut, for no gain.

A scan is not a linearizable read, so the feed takes a fence first and refuses a page from behind it.
Waiting is a look every 100 ms rather than a push from staging, which would have cost every shard a list of
subscribers.

## Keys

Checking a key is one SHA-256 and one map lookup in a copy of all keys. A cache for each key was the obvious
design, but every guess would then cost the control group a read. With one copy, guesses cost at most one read
in 50 ms, and an idle node reads nothing.

The first version never waited for a new copy after a read had failed, so that requests would not stall during
an outage. A test showed the hole: a node that then sat idle accepted a revoked key an hour later. A copy from an
outage now lasts 30 seconds.

Loopback clusters have no keys, and `curl -d` must work, so the usual defence against forged requests, to insist on
a JSON content type, is not available. `Origin` and `Host` are checked instead. `Host` is what stops a page that
points its own name at 127.0.0.1.

# One tick for a busy shard's commits

## The problem

On 48 machines a change cost 1,100 µs, against 40 flat out on three. The cost followed the rounds (commit, generation,
release), since a lone round trip takes 270 µs of CPU there. The old gap was 0.3 ms for each change of the last entry, and
gathered almost nothing below 3,333 changes a second a shard. So a shard with 2,500 changes a second in 200 requests made a round for nearly each.

A round is about 14 messages, or 1.9 ms. At 25 rounds a second that is 19 µs a change, and at 150 it is 114. The 200 requests and
their replies add 22 µs that no tick removes.

## The rule

A write is due at the next multiple of a step on the node's clock. So a node's shards commit together with no shared object, and an
entry that takes longer than a tick is followed at once.

| Write | Step |
|---|---|
| Ordinary, and up to 300 bulk rows beside it | 40 ms |
| `expect`, 512 changes or 128 KiB in the queue, and a takedown or delete that is the first in 40 ms | None |
| Further takedowns and deletes | 20 ms |
| From a source that sends each write right after the last answer | 10 ms, or 20 if the write spans over four shards |
| Links, fan-outs and dead letters | 10 ms |

Waiting must gather something. If nothing arrived in the second half of a wait, the next 1, 4, 16, 64 and then 256 entries
do not wait. Each idle tick also frees two entries.

## Options

| Option | Why not |
|---|---|
| A larger constant in the old gap | It caps senders that wait at one change for each such constant: 1,000 a second a shard at 1 ms |
| Tick above some rate | Sixteen threads that each wait for their answer look busy, and then get 400 writes a second |
| Stop waiting after a short silence | Requests come 5 ms apart at random, so a silence that is short enough for such threads is common at peak |
| Compare the rate with and without the tick | It is the true question, but needs long probes in both states, and any change of load fools it |
| Let every urgent change skip the tick | A stream of deletes would undo it |
| Put every urgent change on the 20 ms step | Built first. A takedown's median freshness went from 23 to 42 ms |
| Notice a waiting sender at the leader | Its next write goes to another shard. Only its gateway sees the pattern |

## Measured

Three nodes of two cores, 150,000 items, 15 s of warm-up and 20 s measured, three alternated runs, with three such clusters at once on 32 cores. The build is
`f47a572`, against the same with the tick, the pacer and reading ahead taken out. Both have the assembler that follows
each commit. The compiler was still busy, so the counts are sound and the CPU figures are too high.

| | Without | With |
|---|---|---|
| 7,500 changes/s: fsyncs a change | 0.157 to 0.163 | 0.028 to 0.029 |
| Messages a change, the probes' included | 0.57 to 0.58 | 0.30 |
| CPU a change, µs | 468, 510, 492 | 415, 362, 442 |
| Acknowledgement of a batch, median | 10 to 11 ms | 35 to 36 ms |
| Freshness p99, ms | 99, 92, 155 | 121, 92, 281 |
| Flat out, changes a second | 99,500; 95,000; one run could not start | 75,000; 95,700; 98,500 |
| First load, items a second (8 and 9 loads) | 3,400 to 5,600 | 4,500 to 6,800 |

The final rule (`f28f22f`) was compared in the same way, with 100,000 items, 20 s of warm-up and two clusters at once. In both builds the nodes
now used 5.6 of their 6 cores at 7,500 changes a second, for a reason outside these changes that was not profiled. So these runs show nodes with no core to spare.

| | Without | With |
|---|---|---|
| 7,500 changes/s: fsyncs a change | 0.084, 0.098, 0.126 | 0.033, 0.035, 0.034 |
| Messages a change | 0.40, 0.44, 0.53 | 0.34, 0.35, 0.37 |
| A takedown's median freshness, ms | 70, 58, 42 | 60, 57, 50 |
| Freshness p99, ms | 439, 336, 194 | 406, 364, 221 |
| 4,444 changes/s, 100 searches/s and a bulk load: rows a second | 24,800; 25,700; 41,100 | 37,100; 37,800; 45,600 |
| Freshness p99 beside it, ms | 429, 318, 278 | 350, 540, 479 |

Beside a bulk load on full cores, the tail is worse in two runs of three, and the load is faster. The larger least window is the likely cause of both.

## Fewer messages into staging

One request for each leader *node* was planned and not built. With a third as many shards as machines a node leads one
shard at most, and the transport already puts what one pass of the loop sends to a peer into one write.

A gateway does join a source's small requests to one shard. One goes at once if none is under way. Others wait for a quarter of the last answer's time, 10 ms at most,
so the wait shrinks by itself where the leader does not tick. That bounds a source to 100 to 200 small requests a second for each gateway and shard.
It does nothing for 200 batches a second that are spread over 48 gateways, and its gain was not measured.

## Throttling that did no good

A live write was throttled after 400 ms in the queue, or after 100 ms if its batch held a delete, so that the delete could go alone. On a cold node
the entry in flight can take that long by itself, and the resend then only came later. Those limits now apply to a write that an entry has passed over.
This was found by reading, after fault runs showed many throttled lines. Those runs did not tell live lines from bulk rows.

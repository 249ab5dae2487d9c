# The loop, the sockets and the stores

## The problem

A change may cost about 50 µs of CPU in the whole cluster, and waking a thread costs a good part of
that. Measured here: a lone 300-byte call and its reply take 90 µs of CPU, and the same call among 64
others takes 4 µs. So the design removes wake-ups, and does little else.

## One thread for logic and sockets

The node's loop is the Netty event loop of its peer sockets. A request reaches its handler, and the
reply its socket, without a change of thread. Sends only queue a frame; one flush task behind them
writes all that the turn produced. Separate I/O threads were not built: they would add two wake-ups to
each side of each call.

Netty lets queued tasks run for a whole second before it looks at sockets and timers again, which
would look like a dead leader under load. The loop is made with a 2 ms quantum.

**Native epoll did not pay.** CPU for one call, both nodes in one process on four pinned cores of a
shared machine, after a warm-up, two runs each:

| Calls in flight | Java NIO | Native epoll |
|---|---|---|
| 1 | 92.6, 89.6 µs | 91.3, 83.5 µs |
| 64 | 4.4, 3.7 µs | 3.7, 4.1 µs |

The difference is within the noise, so NIO stays, with no native library for each platform. The
variant was three class names changed in a scratch copy, and was not committed.

## One connection a pair

At a mass start, both nodes of a pair usually dial at once. Messages wait until a handshake is over,
so either connection can be dropped without loss, and the lower address's dial wins. One case needed
more: the loser's hello may arrive after the winner is in use, and would look like a reconnect. So a
hello counts its sender's dials, and one from before the present connection is ignored.

There are no heartbeats, which would cost an idle node work for each peer that it ever spoke to.
Whatever is sent is owed a sign of life, and 4 s without one closes the connection. The time is
counted in ticks of the loop, so a node that was paused does not blame its peers.

That left a gap, which the simulator found: a call whose request or reply is lost waits out its whole
timeout, and one 20 s timeout held up a shard's freshness. Short timeouts would fail calls that are
only slow. Now a caller asks after any call that is half a second old, and the peer answers only if it
is not working on it (commit 5f1de56).

## RocksDB

1.5 million keys with 300-byte values, then 2.5 million random overwrites in sorted batches of 500
with a flush every 250,000, then 600,000 random reads. CPU includes flushes and compactions. One run
each, two at a time on a shared machine, so differences under 15% mean nothing.

| Settings | Put | Get | Peak disk |
|---|---|---|---|
| RocksDB's defaults | 7.6 µs | 9.0 µs | 624 MB |
| Bloom filters, 512 MB shared cache, no compression (kept) | 8.1 µs | 8.2 µs | 711 MB |
| The same with LZ4 | 8.7 µs | 7.1 µs | 631 MB |
| Eight files before compacting level 0 | 7.4 µs | 8.4 µs | 818 MB |
| That, without a block cache | 7.8 µs | 7.6 µs | 818 MB |
| That, memory-mapped | 9.3 µs | 7.0 µs | 818 MB |
| Universal compaction | 10.2 µs | 11.3 µs | 854 MB |
| Universal, eight files | 7.3 µs | 8.6 µs | 825 MB |

I expected universal compaction and no compression to halve the cost of a put. No setting clearly
beat the defaults. What the kept settings buy is a bound on memory across all stores. The way to spend
less is to put less, which staging's write-back cache does.

Two things were checked rather than assumed. RocksDB's Java API has no `resume`, so recovery from a
full disk rests on its own polling: on a 300 MB tmpfs, a sync and later writes failed, reads went on,
and writes worked again 3 s after space was freed. And RocksDB unpacks a 17 MB library at each start
and removes it only on an orderly exit, so the node unpacks it itself and deletes it once it is loaded.

# A flood must not be a lottery

## The problem

On 96 machines a flood of 640 connections gave up twice, because one shard refused some batch for 120 s. All ten load processes named the same shard, so
[the first guess](hubs.md#what-failed-on-96-machines), a lottery, was dropped because chance seemed unable to explain that. It was right all the same.

Every batch has 62 rows for each of 32 shards, and is not done until the slowest has taken them. So all 640 connections end up waiting at that one shard. At 1,000 rows a
second its queue is 40 s long, and a request was thrown out after 3 s and came back at the end. One try in 13 gets through, and a batch has 38 tries in 120 s.
That leaves a chance of 5% for each batch, and each load process had 64 open. No starved thread is needed, though one would make it worse.

## Options

| Option | Why not, or why |
|---|---|
| Hold a request until its turn comes | 40 s is past most clients' timeouts, and a status cannot be sent before the outcomes are known |
| Give a refused batch a ticket | Every client would have to send it back |
| Let the leader know a resend by its first row, and keep its place | Fair, and needs nothing of clients. But each resend is still parsed, split, sent and read ahead, 13 times over |
| Let a gateway pass one request at a time | It moves the lottery to the gateways |
| **A window of rows for each gateway, of which every waiting request gets a part** | Chosen. Every request makes progress, which is what clients' patience counts, and a row is parsed when its turn comes |

The window is what gets through in 2 s, by the last round's time. A round costs a message for each shard, so a shorter time would cost messages, and a longer one would meet
clients' timeouts. Gateways do not talk to each other: they all see the same slowest queue, and each adds 16 rows a round, which evens out their shares.

## Measured

Three nodes on six shared cores of a busy machine, one of them stopped for 40 ms in every 60. 640 connections sent batches of 2,000 rows for 130 s, and resent as the benchmark does,
beside 1,000 changes a second. One run each, of `e48828a` and of `dd24475`, which also has the pacing below. The rates say little on such a machine.

| | Before | With turns |
|---|---|---|
| A connection's time without progress: p99, worst | 42 s, 71 s | 11 s, 18 s |
| Slowest answer | 16.9 s | 7.5 s |
| Rows a second | 17,000 | 31,000 |
| Freshness p99, worst | 5.6 s, 8.2 s | 0.74 s, 2.7 s |
| Lines sent again for each row | 6.3 | 10.7, none of them parsed |

The last row got worse. There were twice as many requests as turns alone explain, and the likely cause is that the gateways' memory was full, and refused at once. Such a refusal now takes 2 s.
A client that keeps 40 s of rows open still uploads a row about four times, since it must be answered sooner than that.

## What else a flood cost

- **Probes.** A call that was open for 200 ms had its leader probed ten times a second, by every gateway. On 24 machines that was about as many messages as the bulk rows took.
  Calls that may queue for seconds now probe once in 2 s.
- **The first second.** On 24 machines it cost 1.7 s of freshness and 2,600 searches. The window grew 15% with each generation, which is 30-fold in a second, into cold code. Every
  gateway also opened a second connection to every leader. Beside live writes a job now starts at 2,800 rows a second a shard, and parts of up to 4 KiB use the open connection.
  The two were not timed apart.
- **Searches.** A shard whose searches waited fell to 6,400 rows a second, which is six times what a fleet's import needs, and after 5 s it ran free again. Now the rate halves down to 1,400,
  and comes back by degrees. One node that is always short of cores holds a whole job to that rate: 10 million rows on 32 shards then take 223 s.

With all of this, the same flood of 2.5 million rows on 24 machines, beside 20,000 changes and 2,000 searches a second, took 23 s where it had taken 48. Freshness p99 over the minute was 389 ms, down from 1,186, and
the worst was 849 ms, down from 1,730. That is one run each, and the later build had other changes too.

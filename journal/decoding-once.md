# Decoding a change once

The aim was 1.5 times the changes of 0.4.0, flat out. The profile is flat: the index has 27%, applying 17%, parsing 8%, the fetch 5% and building records 3%.

| Step | What was done | Share of samples before; after |
|---|---|---|
| Finding the end of a varint, by a loop | Eight bytes at once, in writing too | 7.5%; about 2.6% |
| The rules decoded the write's cell and the owner's again and again | A row remembers its last two small cells | 6.4%; 4.2% |
| The fetch missed the cache for each row in turn | 64 rows are asked for together | 5.3%; under 2% |
| A leader decoded each batch four times, and a follower twice | Twice and once, while rows are cached | Too small to see |

The rows overlap, and no step was timed by itself. `bench --items 100000 --rate max --queries 0 --probes 0` took 66.8 µs a change
on 0.4.0 and 56.5 µs afterwards, in one run of 25 s each. That includes the other work since 0.4.0, such as the new admission and the
proofs of the cut, so those have left no loss. **The gain is 1.18 times, and the aim is missed.** The rates were 58,000 and 104,000 a second,
but they cannot be compared: the shared machine gave the nodes 3.9 cores in one run and 5.9 in the other.

The wrong guess was that encoding each row again for its publication matters. It is under 3%, and was left. What remains is done
on every copy: the index, and the rules. A log of effects would spare followers the rules, which is about 7% of all.

## A second look, for 0.5.0

A sampling profiler watched three nodes flat out, 60 to 75 s into the load. The shares leave out the compiler, which took a sixth as much again.

| Step | Share |
|---|---|
| The index's writer, drains and merges | 32% |
| Staging's rules and rows, on three copies; reading ahead for them | 14%; 4% |
| The gateway: parsing, routing and replying | 11% |
| Storing rows, with packing and RocksDB | 9% |
| The collector | 4% |
| The fetch, building records, and decoding the publication | 4% |
| Scans for a search replica that had fallen behind | 2% |

**Sending only a sequence to a search replica beside a staging replica would lose.** The fetch and the records are made once for three copies, and are 3%. Each copy would make its own,
to save sending and decoding, which are about 1%. It may still pay on a fleet, where a message costs far more.

A catch-up scan had the shard store its changed rows before every page, so a hot row was stored again and again, just when the shard was busiest. A page now only has to reflect the
sequence at which the scan began. That was not timed by itself, and it does nothing while all replicas keep up.

The assembler closes a generation only when the last is applied, so the index waits for each fetch. The commit "Try overlapping generations, and a wider window for long texts"
closes the next one meanwhile, if 300 changes wait. Four clusters ran side by side on 32 cores, with 100,000 items, no rehearsal and 50 to 55 s of warm-up. The host disturbed the first round.

| | 0.4.0 | Without overlap | With |
|---|---|---|---|
| Changes a second, flat out, in two rounds | 85,400; 130,600 | 82,700; 126,700 | 88,300; 119,700 |
| Cores busy of 6, in the second | 5.3 | 5.7 | 5.6 |
| Bulk rows a second, beside 4,444 changes | 94,400 | 93,000 | 117,900, with generations every 18 ms |
| Freshness p99 and search p99 meanwhile, in ms | 188; 48 | 235; 47 | 276; 144 |

Flat out the cores are full, so overlap gains nothing. Beside a bulk load it buys a quarter more rows with freshness and with the searches' tail, which a larger allowance in the pacer does too. It was not kept.

With the cheaper rules of the same day, side by side with 0.4.0, three nodes took 169,700 and 149,100 changes a second against 167,800 and 148,800, and 130,400 bulk rows against 132,700.
**The aim of 1.5 times 0.4.0 is missed.** No step outside the index is over a seventh of the whole, so it needs a cheaper index writer and a log of effects together.

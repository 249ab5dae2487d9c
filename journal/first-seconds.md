# The first seconds of traffic

## The problem

On 75 real machines, 909 searches were refused in the first minute after a load. After a kill of all, the fleet was ready in 59 s and still refused 1,635. [Longer rehearsals](quick-starts.md) had helped little.
We had blamed the optimising compiler (C2). Profiles that tell interpreted frames from compiled ones showed three other causes.

## The quick compiler starved

One node of four was killed and restarted under traffic with TLS, on one core, which stands for two slow ones. Warm, it needs half of that core.
Twenty seconds after its start, **48% of its CPU was in the interpreter,** 12% in the quick compiler's (C1's) code and 4% in C2's.

The cause was our own [priorities](searches-before-upkeep.md). The loop, HTTP and the query threads are raised, and interpreted they fill the core. C1 then got 8% of it, for work of about 6 s in all. It now has the loop's priority.

| C1's niceness | Searches over 250 ms, in the last 6 s of 42 | All four nodes killed under a load that fills their cores even warm: the last failed search, s |
|---|---|---|
| 0 | 47%, and 36% after a minute | Still failing at the end of each of four runs of 54 s |
| **-10** | None from 30 s on, at -15 | 24; 36; 25; 28 |

The first column is one run each on a crowded machine. The second ran side by side on a machine of 32 cores, with one core a node.
A node that may not raise priorities has them all equal, so its C1 has an ordinary share.

### Settings that gained nothing

Each row is three runs of the second kind, with C1 at -10. The load was heavier than intended, so they show only whether a saturated node recovers sooner. A run in which the load had stopped is left out.

| Setting | The last failed search, s |
|---|---|
| Trained methods leave the interpreter sooner (`Tier0ProfileDelayFactor=1`, `Tier0InvokeNotifyFreqLog=5`) | 22; 24; 34 |
| A cache recorded under this very traffic | 23; 32 |
| That, with `AOTCompileEagerly` | 35; 36 |
| C2 at -5 | 47; 41 |
| Workers at -5 | 26; 26 |
| A first heap of 1 GB | 38; 40; 30 |
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 31; 37; 31 |
| Fewer loop optimisations and less inlining | 36; 26 |
| Only C1 | 49; 36 |

A node that starts under traffic logged only 63 deoptimisations in its first minute. One that has practised is different: real machines had 87 in their first second of traffic.

## A shard that had never been searched lacked its filters

A node with five million items got 600 searches a second just after its load. It refused 31% of 30 s of them, and was well after 15 s. Each search read a whole column for its category, and the writer that would have ended that competed with them.

A shard of over 130,000 items now [guesses](../search/src/main/java/io/freshet/search/index/Sections.java): it keeps the filters of the keyword field that already orders its segments, and divides its vectors by it, as it grows and when it opens.
A wrong guess goes after ten minutes, as any unused filter does. Ranges cannot be guessed, and a search within a category tests few docs against them.

A restarted node that had forgotten its filters, with no rehearsal, refused 2,610 and 2,764 of 9,600 searches without the guess, and 1,001 with it. Those are single runs beside other work, and the rest is cold code.

In the first of these profiles the sweep's loop stayed in the interpreter for 9 s. By HotSpot's source, a trained method can be queued for C2 straight from the interpreter, and then stands last in that queue.
`-XX:-ProfileInterpreter` rules that out. The stall did not come again with or without it, so it was not kept. `Tier0ProfileDelayFactor=1`, below, should prevent it too.

## A rehearsal is not the fleet

After two minutes of rehearsal, 75 machines still refused 3,351 searches in their first 10 s, and none in the next. On 291 machines it was 20,000. A rehearsal opens no connection to a peer, and its four nodes have no relays.

So a fleet that has had no real searches now practises as a whole (`ClusterPractice`): 20 s of made-up searches through the real gateways, hubs and relays, after a start and at the end of a load.
Release 0.5.0 removed such searches because they ran all through a load and slowed it. These begin when the cut has stopped growing, which every gateway sees without a message.
A closed load practises while its files are shipped, and stays closed for 15 s of that. Each gateway has one search open at a time, so a cold fleet sets the pace.

**It did not end the refusals after a load.** On 75 machines every made-up search was answered, yet a minute later the first 10 s of real traffic had 11,000 refused, and the slowest took 2.7 s. Three nodes needed 100 to 190 ms a call.
After a restart with the practice, with traffic from 70 s on, none was refused, and the slowest of the first second took 1.9 s. After a kill of all under traffic, the promises held again after about 55 s and refusals ended at about 60 s, against a must of 45.

That run also showed that two minutes of rehearsal beside the load took it from 22,000 to 9,000 items a second a shard. That rehearsal is deleted.

The rehearsal of 25 s for a fleet that starts together is gone. It takes 9 s as elsewhere, and a node that has real traffic leaves it out, since it only took cores from that traffic.

## The cache kept code from being optimised

With the cache, a method that training did not find hot stays in the interpreter for 20,000 calls, and in C1's code for 50,000. After 90 s of traffic, C1's code was a quarter of a node's CPU.
Two new nodes ran side by side on shared cores, with the same traffic. Each row is one pair, in cores without the compilers, for each 20 s. The pairs swapped places.

| | 0 to 60 s | 60 to 120 s | From 120 s | C1's code at the end |
|---|---|---|---|---|
| As it was | 0.77; 0.90; 0.81 | 0.80; 0.76; 0.72 | 0.66; 0.68; 0.70 | 10% |
| **`Tier2ProfileDelayFactor=10`, `Tier0ProfileDelayFactor=1`, `Tier2InvokeNotifyFreqLog=9`** | 0.77; 0.91; 0.78 | 0.79; 0.72; 0.69 | 0.56; 0.61; 0.63 | 3% |
| As it was | 0.76; 0.98; 0.90 | 0.67; 0.68; 0.65 | 0.68; 0.68 | 11% |
| The first of those alone | 0.77; 0.98; 0.88 | 0.76; 0.70; 0.62 | 0.63; 0.62 | 8% |

So the three save about a tenth from the third minute on, for 4 s more of compiling. The other two were not timed alone.

## A second of each start was the TLS key

Netty's reader of PEM files loads Bouncy Castle, whose jars are signed and so cannot be in the cache. Both libraries also pass the key through a PKCS#12 store, with 10,000 rounds of an interpreted hash.
Together that was 0.8 s of CPU on the main thread. The key is now read once by Vert.x's reader with one round, and `freshet train` records a node with TLS. Before, 2,300 classes were loaded from outside the cache.

## Ready means that a peer may stop

A node said ready after 30 s of waiting for its copies, so a rolling restart went on while a shard was short of one. It now also waits, without a limit, for each staging or search copy whose shard a ready node holds.
If no ready node holds the shard, waiting helps nobody, and a whole cluster could else stay unready for good. The node takes every request meanwhile, since a gateway needs no copy.

## Starts and floods, on a crowded machine

One node of two cores held five million items, with TLS. The machine's load average was about 100, so these are rough.

| | Result |
|---|---|
| Killed, until it answers | 6.4 to 9.7 s in eight starts, of which the index took 3.8 to 6.9 |
| One key sends searches of 100 words over 96 connections: the other key's p99, twice | 15 to 66 ms, and 13 to 25 ms. None of its searches failed. None of the flood's was answered |
| 8,000 new TLS connections from `wrk`, once | Freshness p99 2.0 s. The generator's own handshakes limited the flood, so the share of the capacity is not known |

In that flood, a write on an old connection waited 1.7 s, as thousands of connections sent their first request together. One event loop reads its ready sockets in turn, so only a second loop for a crowd's connections would end that.

With seed 6601, 1,000 changes a second and four crowded cores, the faults `wiped-disk`, `rename-column` and `key-flood` passed once each. **`connection-flood` failed:** its slowest change took 5.4 s. `starved-node` had no verdict when it was stopped after 150 s.

## What comes next, and the traps

- After a load, a restart's saved filters are missing. The likeliest cause of the slow nodes is the ranges, which are neither guessed nor practised. Profile the first five seconds of a real node. The practice also reaches few of the copies that open last.
- A saturated cold node gives C2 a twentieth of a core, so it recovers only if C1's code can bear the load. That code costs about 1.5 times as much.
- Check a trial's warm load before its variants. One core does not bear 700 searches a second through hubs.

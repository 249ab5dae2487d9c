# Freshness on a fleet

## The question

On 75 machines that are 43% busy, a change takes 232 ms to be searchable, and two thirds of that pass before its acknowledgement.
A write hub holds it for up to 120 ms, and the assembler waits up to 50 ms for a third copy. Both waits save something, and only real machines say how much,
because a round's cost there is mostly the kernel's, and cold caches.

- What do a shorter tick, no write hubs and a shorter wait for the third copy each gain, and what CPU does each cost?
- Which step is slowest once nothing waits on purpose?

The smallest fleet that has both write hubs' long tick and searches' relays has 75 machines. It needs only 20 million items, since the answer does not depend on the size of a shard.
One build switches the settings every 30 s, so that all are compared on the same machines.

## The run

The build was `5d97d078`, before any change to searches. It took 15,600 changes, 35,000 bulk rows and 5,000 searches a second, and passed every check. It cost 40 core-hours.
Each cell gives the setting's windows of 24 s in their order, leaving out the first three windows of the run, in which the nodes still compiled.
*Usual* is the benchmark's way of timing, which waits for the whole batch's acknowledgement and then makes two searches. *Direct* searches for the value from when it was sent.

| Tick, ms | Hubs | Wait for the third copy, ms | Usual: median | Its p99 | Direct: median | Acknowledgement | A search | Cores busy |
|---|---|---|---|---|---|---|---|---|
| 40 to 120, as released | Yes | 50 | 210; 219 | 344; 353 | 125; 138 | 127; 127 | 68; 73 | 46; 46 |
| 20 | Yes | 50 | 143; 162 | 268; 314 | 90; 102 | 55; 59 | 76; 85 | 53; 53 |
| 20 | No | 50 | 166; 190 | 1,038; 468 | 98; 108 | 60; 69 | 88; 97 | 55; 55 |
| 20 | No | 10 | 122; 208 | 250; 418 | 82; 117 | 50; 68 | 67; 110 | 54; 56 |
| 20 | No | 0 | 138; 134 | 280; 224 | 89; 87 | 53; 51 | 77; 76 | 55; 53 |
| 10 | No | 10 | 141; 157 | 326; 370 | 85; 96 | 54; 57 | 75; 88 | 59; 62 |
| 10 | Yes | 10 | 124; 186 | 243; 682 | 82; 108 | 44; 68 | 73; 94 | 60; 61 |
| None | No | 10 | 207; 181 | 1,181; 378 | 97; 112 | 79; 60 | 86; 106 | 62; 65 |

The hosts' own load varied more than most settings did, and four copies moved during the run because their nodes were marked slow. So only large differences count.

- **A tick of 20 ms gains about 60 ms,** for 7 cores of 150. It also seems to cost a search about 10 ms.
- **Shorter ticks gain nothing more.** They take another 7 cores, and slow the searches with which freshness is found.
- **Waiting 10 ms for the third copy, and not 50,** took the mean release from 6.7 to 4.6 ms, and its p99 from under 50 to under 25 ms. Searches still waited for a view less than once a second.
- **Without hubs a batch is acknowledged no sooner.** A shard's own answer takes 17 ms in place of 32, but the batch waits for the slowest of 25 either way.

With a tick of 20 ms, a change spent 8 ms in its queue, 4 in the commit, 5 until it was assembled, 3 in the index and 5 in its release. So two thirds of what is left of its freshness are the benchmark's own searches.

## The decision

`Cadence` has two settings. While a node's cores are under 80% busy, its tick is 20 ms, small generations follow each other within 9 ms, and a third copy gets 10 ms. A busier node keeps the old 40, 36 and 50 ms.
The hubs' long tick is gone. The 5 ms of assembling were a second wait behind the limit on generations, which the 9 ms remove.

At 20 ms, a wait ended in silence by chance so often that a simulated shard made 70 rounds a second. Now the first silence frees no entry, and it makes 61, of which 7 are for deletes.

Ticks are now multiples of the time of day, and not of each node's own clock, so that a batch waits for one tick and not for the latest of many. With three simulated leaders its wait fell from 14.1 to 12.1 ms.
By arithmetic it gains 8 ms with the full size's eight hubs, if the clocks agree within a few milliseconds. It was not timed by itself on real machines.

## Wrong guesses

- **We had deleted the write hubs before the figures came,** since a leader gets only 200 small requests a second without them. But a packet costs these machines about 290 µs, at both ends and in their tunnels together.
  At 128 shards a gateway would spend 18 ms on sending one batch, and all gateways 15 cores, against 5 with hubs. So they stay.
- We expected to gain from every shorter tick while cores were idle. But each wake-up and packet delays whatever else the machine does, and a search waits for the slowest of many machines.

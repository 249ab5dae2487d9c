# Loading a fleet

## The problem

One shard's three machines [loaded 11,000 to 15,000 items a second](building-once.md), and eight shards 75,800. The aim is 20,000 for each of 128.
We looked for what limits one shard in profiles of real machines, and for what grows with the fleet by reading and in the simulator.

## What grows with the fleet

**A batch of any 500 items has four for each of 128 shards.** So it costs 256 messages, and waits for whichever shard is pausing. One pause of 10 s would also stop every sender, and so end every shard's rest.
`bench` now deals its ids out by their hashes, and gives each shard requests of its own (`InitialLoad`). Simulated, with 150 items a second for each shard, in batches of 60:

| Messages a second, on the mean node | 24 nodes | 384 nodes |
|---|---|---|
| Writes, with mixed batches | 26 | 150 |
| Writes, with batches by shard | 3.2 | 3.3 |
| All else, with mixed batches | 121 | 112 |
| All else, with batches by shard | 68 | 62 |

So nothing else in a load grows. **Only `bench` sends so.** A user's program, and `import`, still send mixed batches, and a fleet's figures from `bench` flatter them.
The load still ends with its slowest shard, but the others then have that time for their merges and compactions.

**An id's hash has 32 bits, and a shard of 128 has 25 of them.** Among 900 million ids, a fifth share theirs. The filter that [spares the reads for new ids](loaded-tables.md) went by the hash alone,
so it would have passed that many, which is about where tables stop waiting for their compaction. It now also goes by the id's bytes, and has twice the room: its other errors cost a real leader 5% of its CPU.
Reading ahead also took a row for cached if its hash was. By estimate, one cold change in fifty would have been read on the loop. Neither was run at that size.

`bench` also entered each loaded row in its ledger, which assumes them anyway. That would have been 2.7 GB on each of 16 load machines.

## What limits one shard

The builder. At 5.7 million items and 15,000 a second, a real one had 10% of a core idle, the leader 36% and the third machine 84%.

| Cost | Seen | Change | By itself |
|---|---|---|---|
| Made-up searches cost more as the index grows, and kept their pace | 31% of a core on the builder | They are paced by their cost | Not timed apart |
| The builder sent 13.4 GB of files to each of two copies, which was three fifths of its traffic | About 7% of a core in the node, and by estimate 20% in the network | The less busy copy passes the files on. The first round, a round after a failure, and those at the end still come from the builder | Not timed apart |
| A JSON parser for each line | 20 and 25% of a core on the other two | `PlainLine` reads the usual line from its bytes, and leaves any other to the parser | 19 to 13% of a gateway's CPU, in one run each on a crowded machine |

`PlainLine` is a second way to the same change, so it gives up at anything unusual or invalid, and the rules for a line's keys are shared. `PlainLineTest` holds it against the parser on 300,000 lines, two thirds of them damaged.
A copy that gets its files second hand may be two rounds behind. The first is as near as before, so losing the builder costs no more.

## Which machine builds

A fleet's load ends with its slowest shard, and the planner lets each column's fastest machine lead. A leader built only if it was 1.47 times as fast as the others, which left most columns to their middling machine.
By the profiles, building costs 75 where staging costs 45, and not 49, and a leader that builds has 14% more to do than a follower would. So in a fleet a leader now builds from 1.14 times on.

A lone column asks for 1.3, since published speeds are often too low. A machine that published 2,551 wrote back as fast as one of 3,802, and two others published 3,050 at one start and 4,000 at the next.
Probably the other thread of the core was busy in each of their samples, which came 15 s apart. They now come every second.
A machine below four fifths of the median also asks clients to spare it. None of this was timed on a fleet beside the earlier rule.

## The sender

`ChangeLines` spells lines without a JSON generator, takes a vector's components from a table, and copies words as bytes. A reply in which all was applied is not parsed. The items and the bytes are the same.
Against a server that only answers, with TLS and 3 million items, the whole process took 38 µs an item where it had taken 58. Both ran at once on a machine with six threads for each core, and a sixth of the new figure is the compiler.
Most of what is left is cache misses, in drawing words and finding their bytes.

## On real machines

One shard of 7.1 million items, one run each, until every search copy had caught up. **The aim of 20,000 is missed.**

| Build | The builder's speed | Items a second |
|---|---|---|
| `12c682a6`, before these changes | 4,018 | 14,016 |
| `28acea5e`: paced searches, `PlainLine`, the filter and the sender | 3,782 | 15,079 |

These were different machines, and the second build had other changes too, so the gain is within what machines differ by. I had expected a fifth from the searches alone.
Its sender took 0.27 of a core at 15,000 to 18,500 items a second. Passing files on and the choice of the builder came later.

## What was not built

| Way | Why not |
|---|---|
| Build vectors on another machine than text | They are 5 to 12% of the builder, and would need ordinals that both share |
| Let the builder's staging replica rest too, and copy the store | It is a third of the builder's work. But the shard would hold its rows on two stores for the whole load |
| Let the builder assemble from its own staging replica | It would save about as much in the network as fetching and building cost |
| Let the fastest machine build, and move the leadership to the next | A tenth by estimate, but the planner would move it back |
| Let a load wait for a staging follower that cannot keep up | With one held to a third of a core, the load went on at 31,000 to 34,000 items a second, and that follower began to copy the store. By estimate, that costs the slowest real machines about as much time as waiting would. `bench` now waits for such a copy too. It was [tried later](slow-followers.md) |
| Keep fewer loaded rows in the cache, since marking is 4 to 6% of a real builder | It would free about 90 MB of a live gigabyte |

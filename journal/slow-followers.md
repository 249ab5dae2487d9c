# Should a load wait for a slow staging follower?

## The problem

In a first load on 192 machines, whose speeds differed by two or three times, up to 13 staging followers dropped out of their leader's log and copied the whole store. Nine had not returned five minutes after the load.

They dropped out because a load went at the pace of the fastest majority and the builder. A leader keeps an eighth of its heap of entries, which is about 13 s of such a load.
That they did not return was probably [a bug](bugs/follower-stuck-after-copy.md).

## Wrong guesses

I expected copies that repeat, a leader that reads a load's many cold tables slowly, or a rehearsal that paces the follower's flushes. In the local run there was one copy, and then no work at all.
The other two guesses were not tested. Nor was the part that a real follower's rehearsal of 121 s played in its falling behind.

## The options

Three nodes with 1 GB of heap shared four cores with `bench --load-only`, which loaded one shard. Their tables were taken out of the page cache every 2 s.
From about 250,000 items on, one follower was stopped for 80 ms in every 100. Each row is one run on a busy machine, and its times count from the nodes' start.

| Way | Items | Copies; entries on the leader's disk | Last write | Staging had caught up | Items a second, until every copy had |
|---|---|---|---|---|---|
| Before | 3 million | 1; 2.2 GB | 224 s | Not by 444 s | |
| **The bug mended** | 1.5 million | 1; 1.2 GB | 132 s | 268 s | 5,927 |
| Bulk rows also wait for a voter that took an entry in the last 5 s (`2443ca64`, on `kept/bulk-waits-for-followers`) | 1.5 million | None | 178 s | 178 s | 7,429 |
| They wait for a voter that answers, within a budget of time (`240c58cd`) | Its run did not end | | | | |

[The earlier estimate](loading-a-fleet.md), that a copy costs about as much as waiting, was too kind. The copy took 70 s and brought little that the follower lacked, and it then had to apply every later entry anyway.

The third way has no bound: a sick machine that takes one entry every 4 s would set the load's pace.

The fourth makes bulk rows wait while such a voter lacks over half of the entries that its leader can keep, for at most 5 s on end and nine tenths of a longer time.

## The choice

**Only the bug is mended, and a load does not wait.** That was enough on real machines. Of 24, five followers copied the store once or twice, and all had caught up about 70 s after the last item.
Of [192](largest-run.md#the-half-size-again), every copy had caught up a little over two minutes after it.

Waiting gained a quarter in one local run. But it puts every import at the pace of its slowest voter, and neither way of waiting has run on a fleet.

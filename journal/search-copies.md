# Each search copy indexes for itself

## The problem

Three copies do the same indexing three times. OpenSearch gains from having one index and the others copy its segments,
so the same might pay here.

## Both sides

The trial is `journal/trials/copy-segments.patch` in commit `beb3418`. It prices one follower: each new file crosses a
loopback socket, is written, checked and opened. It leaves out the protocol, and the map from the leader's ordinals to
the follower's, so it flatters copying. Figures are CPU a change from `bench-index`, 500,000 items, one run each on a
busy machine.

| What is copied | Rate | A copy that indexes | A follower that copies | Network |
|---|---|---|---|---|
| Every refresh, with Lucene's own writer | 4,444/s | 436 µs | 150 µs, before its columns and records | About 1.8 KB a change |
| Only drained and merged segments | 50,000/s | 15.6 µs, of which drains and merges are 3.0 | 12.9 µs, of which copying is 0.25 | Under 60 bytes a change |

Copying every refresh does cut that layout's cost to a third, but a follower still pays four times what a copy with an overlay
pays to do everything (36 µs at that rate). It also puts a second hop before the cut.

With an overlay, a follower must still invert fresh text, and keep its own columns and records. It saves only drains and
merges: 2.75 µs on two copies of three, or 12% of the index's CPU. After the overlay was made larger, drains and merges
fell to 1.6 µs, and the saving would be about 7%. Queries, heap and disk would not change.

## Why not

For that, the copies would need a leader, the same ordinals or a map between them, and a way to carry on when the leader
dies in the middle of a segment. Today a copy depends only on generations, which are facts about the shard: any copy can
be lost, slow or rebuilt without the others knowing. That is worth more than 7% of one stage.

It would pay more for text-only traffic, where drains and merges are 26 of 75 µs. That is the case to measure again.

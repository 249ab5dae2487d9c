# Catching up after a kill, a long absence or an emptied disk

## The problem

On 24 machines with 6.2 million items a shard, a killed node took requests after 39 s and still ranked nothing after 80 s. The target is its full share in 45 s.

**The wrong guess was that it scanned staging.** The profiles of the node and of its leader had no scan. The index's writer keeps a note of each item's last change, and those notes were not saved.
So after a start each change read two cold pages, which took two fifths of the writer's CPU, and the catch-up barely outran 3,900 new changes a second.
A second cause showed on one machine: the rehearsal took the cores and the compiler from the thread that opens the index.

## What was changed

The local figures are from 1.6 million items on two cores of a machine at a load of 190 to 250. Each is one run, and they are rough.

| Change | What it gained by itself |
|---|---|
| The notes are a column, and so are saved. Only the id's fingerprint is worked out again | A counter's change reads no record after a start, which a test holds. Each change now writes one more cell, and that cost was not timed |
| The rehearsal waits until the indexes are open, and then gets at least a third of its time | Opening took 15.9 s, against 22.6 and 25.5 s |
| The thread that opens and catches up has a niceness of -5. Other threads check the files meanwhile. Sparse pages are read at their final size | Together, 5.5, 6.2 and 11.4 s, but the node also had a larger share of its cores then |
| The overlays are filled again from records that are asked for 128 at a time | Not timed |
| A fetch that read ahead no longer reads up to 2,000 further cold rows on the leader's loop | Found by reading, and not timed |
| Staging follows four lists of changes at once | Not timed. One list at a time came to about 4,000 changes a second by arithmetic, which is the rate of new ones |
| A node is ready only once its search copies have caught up, and gets its leaderships a minute later | On real machines it had led again one second after it was ready, and then fell behind for 10 s. The minute was not timed by itself |
| A copy that must scan, and lacks an eighth of its shard's changes, starts over from a peer's files | Not timed. Three real nodes with 100,000 items did it after a freeze of 70 s, and an audit found them equal |
| A scan fetches its next page while the last is applied. A copy of staging does the same, at 48 MiB a second and not 32 | Not timed apart |

## On real machines

The build was `a45ce55a`, with 50 million items on 24 machines, 20,000 changes, 11,000 bulk rows and 3,000 searches a second. Each is one run.

| Seconds after the kill | Killed, with a profiler on | Emptied |
|---|---|---|
| A peer's 7.7 GB of files have come | | 142 |
| The index is open | 27 | 158 |
| It has caught up | 35 | 174 |
| The node is ready | 41 | 70 |
| Its staging copy votes | | 206 |

The killed node then got only 3% of its share, since hubs avoid a replica that is slow while cold. So **the target was still missed in that run.**
With `f09e9966`, a later build, it had a fifth of its former calls after 58 s, and half after 82 s.
While the emptied node was filled, its two peers were overloaded, and a tenth of the searches were refused.

Half of the opening is the replay of saved cells, and a fifth is reading the saved pages. After that, a third of the writer's time went to building the first searches' filters.

## Nodes of one core

A new cluster of three gets 4,444 changes and 300 searches a second. Its worst freshness should be 2 s. The profile is flat: the loop has 28% of the core, the compilers 24%, HTTP 18%, workers 13% and searches 11%.
Writes are acknowledged within a second. It is the searches that wait, in the first seconds, for a turn and for the count of words.

| Variant, on a busy machine | Worst freshness, s |
|---|---|
| As it is | 2.9; 2.8. It was 9.5 on another machine, where the three shared three cores |
| Profiling put off (`Tier3DelayOn=1`) | 4.8 |
| A rehearsal of 65 s, and not 30 | 4.9 |
| Query threads at a niceness of -5 (`1ac3e1f1`, on `kept/brisk-queries`) | 26; 22. Other work had taken much of the cores, so this says little |

None was kept. One lead is that a search counts as costly after 50 ms of wall time. On a starved node ordinary searches do, and then wait behind the count for the only costly turn.

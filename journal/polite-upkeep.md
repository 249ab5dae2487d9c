# Upkeep that rests, in place of a low priority

## The problem

Drains and merges ran at niceness 12. [A run on 96 machines](hubs.md#what-failed-on-96-machines) had a shard that refused bulk rows for minutes, and a starved drain was the guess.

Reading the code showed a real inversion. A job that has not begun is done by whoever needs it. But one that has begun stays on its thread, and the kernel does
not raise a priority again without privileges. The writer waits for such a job in three places: when the overlays' heap is used up, past 32 segments, and when a vector
log has outgrown its file. Beside three busy threads a core, niceness 12 gets about 2% of that core, so a merge of two seconds holds the replica for a minute and a half.
A vector merge that is under way also keeps the log from being sorted, which makes searches dearer on just the machine that is short.

## Showing it

`bench-index` on two cores beside six busy loops. One run each.

| | Niceness 12 (`e48828a`) | Resting |
|---|---|---|
| 1.2 GB of heap, 500,000 items, 12,000 changes a second: the first load, items a second | 5,800 | 7,700 |
| The same: the longest round of changes | 178 ms | 66 ms |
| 400 MB, 250,000 items, 3,000 changes of text a second: the first load | 2,300 | 4,400 |
| The same: the writer's share of a core in that load, where a fair one is about a quarter | 0.12 | 0.25 |
| The same: rounds, p99 and the longest | 129 and 279 ms | 16 and 26 ms |

The first two rows are this change alone. The others are `088dd83`, which has [cheaper records](numbered-words.md) too, but its load took the writer as much CPU an item, 56 against 51 µs.

**The guess about the fleet is not confirmed.** The writer stood still for half of a *load*, which is what a new copy goes through. Under steady changes it never fell a second behind.
And bulk rows of one number start no drain and no merge. So a machine that is building a copy could stall in this way, but a flood alone should not.

## The options

| Option | Outcome |
|---|---|
| Cancel a starved job, and start it again at the usual priority | Not built. It throws work away when the machine is shortest, and the old thread must still run to notice |
| The usual priority, and no pacing | Not built. [It cost freshness before](stalls.md) |
| A fixed pace | Not built. It slows upkeep on an idle machine too |
| **The usual priority, with rests that follow the wait for a core** | Kept |

After each turn of 4 ms the thread compares the time that passed with the CPU that it got. It rests eight times the difference, and at most 16 ms. On an idle machine that is
nothing. Whoever needs the job sets a flag, and the rests end. So do a second drain, an eleventh segment, and a vector log that is a third of the way to its limit.

## What it costs

Reading the clocks is 3 to 4% of a drain. A wait for the disk counts as a wait for a core. On a busy machine upkeep now takes more than it did, since it is no longer put off:
merges were 15 µs a change against 6 in the second trial. Its effect on the p99 of searches was not measured.

# Plain puts, and what bounds the write path

The aims were 1.5 times the changes and the bulk rows of 0.4.0. [The final runs](figures-0.6.0.md#against-release-040), alternated on a quiet host, gave **1.07 times the changes and 1.51 times the bulk rows**.
In the shorter runs below, changes were about level. Bulk rows were 1.1 to 1.4 times, and [after a later change](#later-trials) 1.6 times on a quiet host, but 1.0 to 1.2 on a busy one.

## Method

Four clusters ran side by side on a quiet machine of 32 cores, each on eight, and one or two of them were 0.4.0. Each had three nodes of two cores, 500,000 items and no rehearsal.
They warmed up for 40 s and were measured for 30 s, three times. So the compiler was still at work. Every run passed its checks. Profiles are from a busy machine, with one run each.

| Set | `bench --bulk` | Thousand rows a second | Freshness p99, ms |
|---|---|---|---|
| 1 | 0.4.0 | 93; 102; 110 | 188; 203; 187 |
| | Plain puts, with 0.4.0's young generation | 134; 130; 135 | 178; 186; 174 |
| | **The same with `G1NewSizePercent=20`** | 139; 129; 143 | 179; 189; 172 |
| | As the second row, and a generation of 512 changes does not wait for its pace (`00fb0671`) | 152; 167; 181 | 228; 237; 233 |
| 2 | 0.4.0 | 109; 91; 83 | 207; 184; 193 |
| | A later build, in which bulk rows may add 60 ms in place of 50 (`5880173d`) | 102; 134; 123 | 228; 221; 223 |
| 3 | 0.4.0 | 71; 103; 82 | 212; 213; 204 |
| | **All that was kept** | 78; 118; 112 | 218; 188; 182 |

| Set | `bench --rate max --queries 0` | Thousand changes a second | Acknowledgement p99, ms |
|---|---|---|---|
| 2 | 0.4.0 | 120; 124; 125 | 413; 372; 338 |
| | Without the change to vectors below | 111; 112; 123 | 890; 765; 801 |
| 3 | 0.4.0 | 103; 124; 126 | 788; 373; 342 |
| | **All that was kept** | 94; 129; 126 | 863; 513; 647 |

The host disturbed the first run of sets 2 and 3. Other work landed between the sets, and set 3 gained less than set 1, for a cause that was not found.
Both rules of pacing buy rows with freshness beyond 200 ms, so neither was kept.

## What was changed

| Step | By itself |
|---|---|
| `PlainPuts`, once `FirstValues`, takes any put of a higher version onto a cell with no debt and no unusual mark | With the next two, 53 to 47 µs a change in one noisy pair. Applying did not clearly lose share |
| Reading ahead asks only the table of hashes, unless a large value may be needed | From about 2.2% of the samples to 1.7% |
| A column is read once for a write, small regions get huge pages, and an amendment copies neighbouring cells together | Too small to see |
| Line feeds are found eight bytes at a time, and an entry's changes are copied once less | Not timed apart |
| A vector that is replaced within the log does not count towards finding clusters anew, as in 0.4.0 | Not timed apart. It lies between sets 2 and 3 |

## What bounds the rates

Flat out it is the total CPU: 5.8 of 6 cores are busy. The index's writer has 26%, the loop 23%, the compiler 17%, HTTP 9%, drains and merges 7%, and storing rows 6%.
A change allocates about 5 KB on each node, and no place has over 5% of that. Text alone and `--mix long` are as flat: their largest method, finding a word's number, has under 4%.
Beside live changes, bulk rows are bound by the pacer's window, and over a core is idle.

## Why this release had been slower

No single cause was found. Against 0.4.0's profile, flat out with 200,000 items, the new costs are upkeep: drains of text (4.1% against 1.0%), merges of vectors (1.9% against 0.7%), and packing staging's values (1.6%).
They come in bursts, which may explain the acknowledgements' tail.

## Wrong guesses

- The larger young generation does not cost the tail. Its pauses beside a bulk load took 7 to 18 ms.
- Skipping the general rules was expected to halve applying. Much of that time is copying the row and waiting for its memory, which a log of effects would not save either.

## Later trials

These are single runs of `89a98d3b`, which has each setting as a system property. Four clusters ran side by side on a quiet host, for 40 s after 70 s.

| `bench --bulk` | Thousand rows a second | Freshness p99, ms |
|---|---|---|
| 0.4.0 | 110 | 172 |
| As before, with a profiler attached | 143 | 161 |
| **A generation of 512 changes does not wait, and bulk rows may add 35 ms** | 180 | 157 |
| It does not wait, they may add 50 ms, and an entry takes half the window | 196 | 216 |

Waiting for the generation's pace used up the allowance while cores were idle. Without that wait a smaller allowance is enough. The two parts were not timed apart here.
Two later pairs on a busy host did not confirm the gain: 73 and 85 against 70 and 69. There the compiler still had 0.9 cores, against 0.6 in 0.4.0. No run of five minutes was made.

| Flat out, with files in memory | Thousand changes a second | µs a change |
|---|---|---|
| 0.4.0 | 147 | 39.9 |
| **As it is** | 146 | 40.5 |
| Every write-back of over 16 MB becomes a table | 145 | 40.1 |
| The JVM's usual limits on inlining | 130 | 45.3 |
| Tables, and the heap touched beforehand, in another set | 132 | 44.3 |

Tables were expected to save 5%. The workers saved 15% of a core, and compactions then took 25%.

[A log of effects](carried-rows.md) was not built. In a profile on a busy machine, the index with its drains and merges had 39% of the CPU, write-backs and flushes 10%, HTTP 9%, and all of staging's applying 6%.
Fetching and building records had under 2%, so publications of changed cells were not built either. The aim needs a third of all CPU to go, and only the index is that large.

### Text that is not decoded

A text without escapes now goes from the line's bytes into its value. Jackson still checks it. These are µs of CPU for `ChangeReader.read`, in three alternated runs on a busy machine.

| A line of | Before | After |
|---|---|---|
| 30 words of ASCII | 1.4; 1.5; 0.7 | 1.2; 1.3; 1.0 |
| 30 words in four scripts | 4.3; 4.3; 3.9 | 3.3; 3.6; 3.4 |
| 3,000 words of ASCII | 30; 38; 24 | 24; 21; 19 |
| 3,000 words in four scripts | 263; 283; 263 | 153; 129; 140 |

## Short runs side by side

These were the figures before the final runs. Four clusters ran side by side on 32 cores, with eight cores each, one disk for all, and no rehearsal. **These runs are short, and the nodes were still compiling.** The final check read 20,000 items.

The first figure of each cell is from a quiet host, for 40 s after 70 s of warming up. It is of `89a98d3b`, set to today's pacing for the bulk rows, and its flat-out run kept its files in memory.
The other two are of a build just before `6349f736`, for 50 s after 60 s. Their host was busy, and kept the cores waiting for 9 to 19% as long as they ran.

| `bench` with | | Now | 0.4.0 |
|---|---|---|---|
| `--bulk` | Bulk rows a second | 179,900; 73,000; 84,600 | 109,600; 70,000; 68,500 |
| | Freshness of the worst source, p99 in ms | 157; 210; 203 | 172; 199; 222 |
| | The same, at worst | 238; 301; 330 | 206; 301; 288 |
| | Query p99 in ms | 43; 51; 50 | 42; 49; 48 |
| `--rate max --queries 0` | Changes a second | 146,100; 58,900; 61,500 | 146,800; 61,200; 62,500 |
| | CPU a change in µs | 41; 76; 72 | 40; 69; 69 |
| | Acknowledgement p99 in ms | 611; 4,563; 4,428 | 423; 1,477; 3,289 |

The targets then stood as follows.

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Worst source's freshness p99, during a bulk load | 200 ms | 100 ms | 157 ms on a quiet host; 210 and 203 on a busy one | **Missed in two runs of three** |
| Bulk rows meanwhile, against 0.4.0 | 1.5× | 3× | 1.64× on the quiet host; 1.04 and 1.23× on the busy one | **Missed in two runs of three** |
| Changes flat out, against 0.4.0 | 1.5× | 3× | 1.00, 0.96, 0.98× | **Missed** |

## Tables after all

The trial above found that compactions took back what tables saved. It lasted 40 s, so one compaction more or less may have decided it.
A store alone then took 36 batches of 150,000 rows and 140,000 values, each with a checkpoint. With all compactions, a batch cost 602 ms of CPU through the memtable and 423 ms as a table, in one pair side by side.
So a write-back of 64 MB or more is now a table. By arithmetic that saves 3% of a change flat out, which three pairs of short runs could not show: 59, 92 and 94 thousand changes a second before, and 89, 83 and 126 after, on an uneven host.
The log's cleaner now also overlaps its cache misses. They were under 1% of the profile, and that was not timed.

One node with one copy takes 14.6 µs a change, of which about 9.5 are repeated by each copy. No method has over 3.1% of that. **The aim of 1.5 times is still missed.**

## Removed

`PlainPuts` was deleted for 0.6.0, and `9b907c4a` still has it. It listed what it must not handle, so it bypassed each new rule by default, and no run above shows a gain of its own. Its removal was not timed.

## Back for 0.7.0

`PlainPuts` now lists what it takes, and not what it must leave, so a new mark or edition goes through all the rules. It holds no rule itself, and calls `SourceRules.replace`.
With assertions on, as in all tests and in `freshet simulate`, a shard decides each such put both ways and stops if they differ.

These are shares of all CPU but the compiler's, from one profile before and one after, flat out with 200,000 items on four busy cores.

| Step | By itself |
|---|---|
| Plain puts, and no look-up of bulk debts while there are none | Applying fell from about 11% to 9% |
| A row is walked once to learn that it has no owed, withdrawn or inherited cell | Building a record made eight such walks, which were 1.7% of a bulk load. The gain was not timed apart |
| The logs of records are not cleaned at the steady pace while over 6,000 records a second change | The writer's upkeep fell from 5.2% to 3.1% |
| Five more segments may stay in a flood of edits | Merges left the profile on four cores. But on three nodes of two cores it gave 77,400 changes a second against 78,100 without, in a run that the disk bounded. It was taken back |

Small cells are still not overwritten in place. By the profile, copying the row out and back is under 1% of a change.

**Changes flat out have not gained.** Beside 0.6.0, for 30 s after 150 s, one run on a shared disk gave 77,400 a second against 79,400, and one in memory gave 109,000 against 115,000.
Both builds had all other work of those hours in them too. A later profile shows no new cost, so the cause is not known. One suspect is the compiler's lower priority, which may leave more code unoptimised after 150 s.
One node with one copy, beside one of 0.6.0 on two other cores, took 95,800 changes a second at 18.1 µs, against 90,800 at 19.2, in one run of 40 s after 110 s.
The profile is flat: the index's writer has 26%, applying 9%, HTTP 10%, drains and merges 7%, write-backs 5%, searches 5% and lookups 4%. The aim of 1.3 times needs a fifth of all that to go.

A last profile of 0.7.0, flat out on three nodes with 200,000 items, was as flat. No method of Freshet had over 2% by itself, and the largest ones wait for memory or for the disk. All streams together had 4%, of which no place had over 0.2%. So nothing was changed.

# Plain puts, and what bounds the write path

The aims were 1.5 times the changes and the bulk rows of 0.4.0. **Both are missed:** changes are about level, and bulk rows are 1.1 to 1.4 times.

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

# The record log: reads, files and upkeep

## The problem

Three quarters of the changes are counters and scores, and in 0.1.0 each read the item's old head from a mapped file. A node of
4 GiB read 41 GB back from its disk in half an hour, its disk grew from 1.6 to 2.7 GB, and freshness decayed to 8 s.
At high rates there were [stalls](stalls.md) of seconds. [Text](text-by-term-ids.md) has the method, and the figures for the mix.

## A change of numbers reads nothing (`a3caf92`)

The old head was read for four things: to check the id, and for its sequence, visibility and length. They are now noted on the
heap, in 16 bytes an item, and a number is written without asking whether it differs.

| Way to know the item | Cost | |
|---|---|---|
| Read the head | A miss in a mapped file, or a read of the disk | 0.1.0 |
| Ids on the heap | Up to 512 bytes an item, and a second miss | Not built |
| A keyed fingerprint of 52 bits beside the 32-bit hash | About a tenth of applying a bulk row | Chosen |

The notes are not saved, so the files' format did not change. After a restart each was filled when its head was first needed. They are [saved now](catching-up.md).

On one machine, beside 2,000 live changes a second, a bulk row's share of applying fell from 4.7 to 2.8 µs over the three copies,
and that of writing files from 1.1 to under 0.5. The aim was half, so **applying alone misses it**. What is left is flat: writing
the head, two passes over the row's cells, the fingerprint and decoding.

Writing only the changed cells would save about half of the bytes. It was not built: it would be about 4% of a node's CPU on
the mix, and every hit would read two entries.

## Reads of the disk

The machines read 8 MB ahead, so one cold page of a mapped file cost 8 MB and evicted as much. Logs and segments are now mapped
with `MADV_RANDOM`. **That alone made a restart after a reboot slow:** 16 s to reopen, one page at a time. So whoever will read a whole
file reads it as a stream first, and a restart does that for its logs in the background: 3.4 s, on another machine (`f3b21de`).

## Files

- A log file was filled in a new array of 4 MiB and a header, which took two of the collector's regions and could start a
  marking cycle. Buffers are now off the heap and used again. A reader checks after copying that the buffer was still its file's.
- New files are written over retired ones (`ab45f4a`). Alone, that took 0.2 ns a byte against 0.55 to 0.6. In the index, the
  files' thread fell from 1.7 to 0.5 µs a change of text, and from 0.6 to 0.2 on the mix. Spare files were first used oldest
  first, so a surplus never expired. Since a file may hold older entries, a read also checks an entry's owner.

## How tight

One threshold cannot serve both ends. Keeping 80% of the large values live copies four bytes for each one written, which is
nothing at 4,444 changes a second and too much at 100,000. So there are two: a tight one, paid for by time at 1 MiB a second, and a loose one,
paid for by the puts. `bench-index --rate 4444 --seconds 900` with a 1.6 GB heap, at `acf4bae`, in MiB:

| Minute | 0 | 2 | 4 | 6 | 8 | 10 | 11 | 13 | 15 |
|---|---|---|---|---|---|---|---|---|---|
| Heads | 122 | 219 | 247 | 223 | 210 | 196 | 214 | 216 | 201 |
| Large values | 535 | 567 | 593 | 615 | 639 | 655 | 667 | 632 | 588 |
| Segments, vectors and checkpoint | 146 | 226 | 241 | 246 | 251 | 252 | 248 | 259 | 243 |

The live heap was 338 MB at the end. The price is at the other end: flat out, the disk is a tenth to a quarter larger than with 0.1.0,
from the looser threshold and the spare files.

## Upkeep that held up applying

- **A checkpoint was quadratic.** It read each column through the undo log, so a viral item's chain was walked once for each of
  about 30 columns, and grew meanwhile. At a low priority that fed itself, up to half a core. It now goes page by page,
  walks a chain once, and has the usual priority. The writer waits for it before the undo log grows without bound.
- **Starved drains were done by the writer.** Driven flat out with text, the drains of low priority got so little that the writer ran
  nearly half of them itself, each some tenths of a second of CPU. A thread's priority cannot be raised again without privileges. So a drain or
  merge that finds its predecessor still waiting goes to a thread of the usual priority (`acf4bae`), and the writer's share fell below
  what the profile shows. Pacing by sleeps was not built: it would take CPU from live work even when there is idle time a moment later.

## In a cluster

Three nodes of two cores on one machine, `bench --no-vectors --no-lookups --queries 0 --probes 5`, at `e3f33f7`, which has the
changes to staging too. The machines were slow at the time: driven flat out with text, one took 52,400 changes a second,
and 26,600 with 0.1.0 just before. Times are in ms.

| Load | Cores busy, of 6 | Freshness p99 | The worst freshness in each 20 s |
|---|---|---|---|
| Text, 45,000/s | 5.05 | 510 | 1061 695 562 694 323 321 383 354 429 340 288 341 |
| The same, on another machine | 5.26 | **1,355** | 1025 2406 887 537 421 461 575 573 439 925 427 736 |
| The mix, 125,000/s | 5.02 | 749 | 697 883 1002 937 524 504 707 1007 503 |

The limit of 1 s now holds up to about 85% of the cores, and the worst seconds of text come in the first minute. Earlier builds
did not hold it closer to the top: text at 55,000/s had a p99 of 1.5 s with 5.3 cores busy. Text at 58,000/s and 60,000/s, and the mix at
140,000/s and 160,000/s, were about all that those machines could take, and ran seconds behind.

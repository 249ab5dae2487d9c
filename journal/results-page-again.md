# The results page, a third time

The tutorial's page must cost at most three plain pages at 7 million items. [The last round](results-page.md) left it at 3.7 to 4.3. **It is still missed.**

These are mean ms of CPU in `bench-queries --items 7100000 --load DENSE --seconds 20`, in three shards, on a catalogue that no tuning had seen (seed 11). The second and third pair drew other queries, by a local patch.
The builds took turns on one reopened index, on a machine at a load that fell from 70 to 4. The first "after" run had a profiler attached. "After" also has others' changes, such as the default depth of inlining.

| | Plain page | Tutorial's page | Ratio |
|---|---|---|---|
| Before (`12c682a6`) | 1.33; 0.99; 0.81 | 4.84; 3.45; 2.81 | 3.6; 3.5; 3.5 |
| After | 1.46; 0.85; 0.72 | 4.90; 2.87; 2.34 | 3.4; 3.4; 3.3 |

On an older index whose items had changed category, the last two builds gave 3.7 and 3.5.

## What changed

The machine's speed changed by a third between runs, so no change has a timing of its own. These are shares of the page's profile, and a point either way is noise.

| Change | Part | Before | After |
|---|---|---|---|
| Positions and layouts are read ahead in flat loops, and a doc is sought in a list once, not three times | Exact scores | 11% | 7% |
| A hit carries its collapse value, and a deep ranking gathers more docs before its first bar | Keeping the best hits | 4.6% | 3% |
| A few changed items are listed, not set in a bit set of the whole shard | Their keywords | 2.8% | 1.6% |
| A suggestion reuses the ranking's near spellings | The suggestion | 2.4% | 2.1% |
| A reopened segment's replaced docs follow their section | Counting categories | 5% | 2.5 to 4% |
| Nearly full and nearly empty windows are counted by their odd docs | The same, after many items had changed category | about 6.5% | 5% |

A reopened segment gave every replaced doc the first item's ordinal. So 1% of each window seemed to be in that item's category, and no window of any category was full.

For a first search, a segment's usual field lengths now take one pass and a sample, not two passes. A keyword table is filled in batches. **Neither has a shown gain in time:** the first two pages together still took 1.1 to 1.5 s, against 1.0 to 2.3 before.

## Why three was not reached

One core here read scattered 2 KiB pages at about 6 GB/s, with or without reading ahead. The page reads about 3.5 MB of tags and 3 MB of bits, which is over 1 ms.
The plain page is two thirds tags, and those cost the tutorial's page only about twice as much. So every gain there raises the ratio. What is left to cut is the ranking of 100 hits, at a third of the page.

| Tried | Result |
|---|---|
| Giving the ranking its final bar from the start, as a limit on any better order | Scored docs fell from 216 to 117 for one word, but only from 575 to 515 for two, and from 659 to 574 for three |
| Measuring the bound of `match: best` | It is often 1.3 to 1.6 times the score, since a code does not say which field has the word. A second code in the postings would mend that, and is a new format |
| One branch for all tests of a near spelling's signature | About twice as slow, so it was undone |
| Choosing a facet's 500 keywords by their numbers, and reading only the winners' text (`23653d50`) | That part fell from 42% of the plain page to 27%, and the ratio rose from 3.7 to 4.5, in one run each. It is a real gain for every facet of many keywords. It was left out untested, and [was tested and merged later](facet-leaders.md) |

## Wrong guesses

- That code which was not yet compiled explained the ratio. With a tenth of the compiler's threshold, both pages gained 5 to 6%.
- That a second category in nearly every window came from edits. It came from the replaced docs above.
- That one index can be timed under several seeds. The seed also decides each item's category, so the edits scattered them.

# A cheaper results page, and the dearest kinds of search

The tutorial's page must cost at most three plain pages at 7 million items. **It now costs half of what it did, and the ratio is still missed,** because the plain page became cheaper too.

| Mean ms of CPU, 7.1 million items | Plain page | Tutorial's page | Ratio | Its p99 |
|---|---|---|---|---|
| Before (`203c4706`), three shards | 2.8; 2.5; 2.4 | 11.6; 12.4; 11.2 | 4.1; 4.9; 4.6 | 49; 58; 49 |
| After, three shards | 1.5; 1.5; 1.5 | 5.8; 6.2; 6.0 | 3.7; 4.1; 4.0 | 12; 13; 11 |
| After, one shard | 1.3; 1.3; 1.2 | 5.5; 5.7; 5.0 | 4.2; 4.3; 4.1 | |

These ran side by side, on four cores each of a machine that did nothing else. [The earlier round](cost-of-ranking.md) left out a gain to keep the ratio. That gain is now in.

## What changed

The work was done on a machine at a load of 130 to 300, whose speed changed twofold within minutes. So no change has a timing of its own. The figures below are a part's share of a profile times that run's mean, and may be off by a third.

| Change | Part | Before, ms | After |
|---|---|---|---|
| `match: best` bounded by the segment's field lengths | Exact scores | 3 | 0.6 |
| Near spellings found by signatures | Typos and the suggestion | 0.9 | 0.3 |
| Shards remember each other's numbers for keywords | Joining the shards' facets | 2.0 | 0.9 |
| The writer keeps the changed docs as bits; crowded windows count the docs that do not match | Counting tags | 1.5 | 0.9 |
| Few values counted as matches come; lists walked without seeks | The facet that ignores its filter | 1.2 | 0.9 |
| Boosts bounded by sets; a rare word's whole list as its last tier | Bounds and boosts | 2.2 | 0.9 |

**Field lengths.** A code bounds the sum of a word's plain BM25 weights, and `best` multiplies each field's part by up to two. The old bound doubled the whole code. The new one is a table: the best way to spread a code over fields of the lengths that the segment has.
Docs with an unusually short field get a pass of their own, so that one title of one word does not spoil a million. On the benchmark's text the bound fell from about 2 times the code to 1.5. Where many titles have one word, it gains little.

**Boosts.** With `boost_when` and a decay the highest boost was 2.25, and most items had 1.04. The filter's bits, and bits for the newest 1/32 and 1/4 of the items, now bound a doc before a column is read. Those two bit sets cost the writer a sweep each time their edges are sampled anew, which is every five minutes while such searches come.

**Near spellings.** An automaton was compiled up to three times a search, and sought through every dictionary. Now each term has 64 bits for its length, letters and pairs, which take 14 bytes a term in the search cache. Until a segment has been asked eight times, or if they have no room, all terms with the word's first letter are read.

## What is left

Of the tutorial's page, ranking 100 hits is 37%, tags 28%, the other facet 14%, parsing 5 to 9%, and records, highlights and the suggestion 7%. Nothing in it is over 7% by itself. A second ranking that was given the final bar from the start bounded as many docs and scored only a fifth to a half fewer, so a better order cannot close the gap.
The page reads at least 6 MB: 3.5 for tags and 2.7 of bits. That is 0.6 ms at 10 GB/s, and about 2 ms at the 19 ns a cache line that the profile showed.

Two more gains are known, and both would raise the ratio. Sorting 500 keywords by their text is a sixth of the plain page. And a node that has all shards needs only the ten that are shown.

## Other kinds

Medians of three runs, in ms, on 7 million items of Debian's package descriptions, side by side. Each kind had 3 s after 3 s of warming up, so most prefixes were not cached.

| | Before | After | By |
|---|---|---|---|
| `typos`; `suggest` | 4.4; 2.9 | 0.89; 0.47 | Signatures |
| `facet-of-tags`; `facet` | 22; 1.8 | 9.4; 1.0 | As above |
| `sorted-by-keyword` | 4.6 | 1.5 | The first keywords are guessed from a segment's dictionary, not from a sample of the matches |
| `prefix-in-title` | 192 | 34 | Completions are listed only in the windows that the filter leaves |
| `prefix-of-one` | 21 | 24 | **No gain** |
| `viewers`; `deep-page`; `sorted-everything` | 0.26; 6.8; 0.92 | 0.26; 6.2; 1.0 | No gain |

A page after a cursor scored every earlier hit again, since codes give no lower bound. Those scores are now remembered by doc. We paged through all matches among 700,000 items, 1,000 at a time over HTTP, once with each build side by side.
The query threads took 5.0, 14.1 and 34.8 s for 150,000, 285,000 and 423,000 matches, and now take 2.5, 4.8 and 6.8 s. The cost still grows with the square of the matches.

## Wrong guesses

- That listing completions for each filter would be twenty times cheaper. Real text has so many terms that opening them is a large part of the cost, and twenty categories paid for it twenty times. Now each such listing counts towards one for the whole segment.
- That signatures would serve a prefix with typos. A long term has most letters somewhere, and the kind went from 5.2 to 15 ms. It walks an automaton again, and took 5.4 in one later run.
- That the benchmark's decay was from now. It was from 1970, so no item got any boost while the bound allowed for all of it. `bench-queries` now reads the clock, so the "before" rows above had that slightly different work. It also gives the kinds turns of a second, where each had one stretch.
- That the busy machine hid a better ratio. The quiet one gave the same.

## Against Solr

The only usable reading is part of one run: 7,000 searches a second against 3,870, at 200 against 499 µs of CPU. **So three times is missed, and nothing here closed the gap.** Freshet kept 1.4 of its two cores busy. Filling them would give 2.6 times, by arithmetic.
In a profile, ranking was 38% of the node's CPU without the compiler, the HTTP loop 26%, and the node's own loop 24%. No single part of ranking was over 5% of the node.
A run on cores that other work had swamped gave 3.9 times, which means nothing, since Solr never got warm there.

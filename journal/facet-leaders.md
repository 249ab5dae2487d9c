# Cheaper facets, and a worse ratio

The tutorial's page must cost at most three plain pages at 7 million items. [The last round](results-page-again.md) left out a change that makes facets of many keywords cheaper, because it raises that ratio.
A slow plain page helps no user, so the change is now in (`3b6510c0`). **Both pages are faster, and the ratio is missed by more.**

These are mean ms of CPU in `bench-queries --items 7100000 --load DENSE --seed 23 --only plain-page,tutorial-page --seconds 20`, in three shards.
The builds took turns on one reopened index, on two cores of a 32-core machine at a load of 55 to 105. The profiles below are of the same index.

| | Plain page | Tutorial's page | Ratio | Difference |
|---|---|---|---|---|
| Before (`54fc9b70`) | 1.51; 1.62; 1.64 | 5.56; 5.56; 5.70 | 3.7; 3.4; 3.5 | 4.05; 3.95; 4.06 |
| With both changes below | 1.27; 1.39; 1.26 | 5.19; 5.26; 5.21 | **4.1; 3.8; 4.1** | 3.92; 3.88; 3.95 |

One pair of 6 s gave 2.5 and 1.8 ms for `page-of-any`, 0.99 and 0.73 for `facet`, and 11.2 and 10.7 for `facet-of-tags`. The last is within the noise. One shard was not timed.
The run that built the index gave 2.0 and 8.6 ms for the two pages with the old build, in 5 s straight after the load.

## What changed

| Change | Its own gain |
|---|---|
| A facet chooses its 500 keywords by a rank made of the count and the first four bytes. It reads the text only of those that still lead in the end | In one pair of 12 s, the plain page fell from 1.51 to 1.18 ms and the tutorial's from 5.79 to 5.14 |
| A facet of few values passes over the buckets that have no doc in a window | That counting fell from 3.9 to 2.5% of the tutorial's page, in one profile each. That is too little to time |

Keywords that tie in count and in their first four bytes are all read, so a field whose values share a prefix gains less.

No test had checked which of several tied keywords a node sends. `KeywordFacetTest` compares all 500 or 2,000 with a plain count, in one to four shards, while items change and indexes are reopened.
It found no fault. It fails if ties of rank are dropped, and if ranks follow UTF-8's order in place of UTF-16's.

## Where the tutorial's page goes

This is one profile, after the first change.

| Part | Share | Largest pieces |
|---|---|---|
| Ranking 100 hits | 37% | Near spellings 3%. Filling the collapse field's table, which happens once for a segment, about 2.5% |
| Counting tags | 14% | Gathering their numbers 7% |
| Finding the matches to count | 16% | Filling windows 7%. Counting categories 4% |
| Parsing | 11% | No single call is over 0.2% |
| Choosing the keywords | 10% | Adding up the shards 3% |
| Records, highlights and the suggestion | 6% | |

A ratio of three needs a quarter of the page cut, with no gain for the plain one. No method but the gathering of tags is over 3% by itself.
That reads about 3.5 MB in 0.4 ms, which is what one core's memory gives. So local changes will not do it. The known way is still a second code in the postings, which is a new format.

## Wrong guesses

- That an intersection would gain by passing over full pages of bits. It took 1.6% before and 2.0% after, so those two lines were undone.
- That parsing at 11% hid one slow step, such as a pattern compiled for each request. The profile shows none.

## Not tried

A node that has all shards needs only the ten keywords that are shown, not 500. Choosing them is still 26% of the plain page, so this too would help both pages and raise the ratio.

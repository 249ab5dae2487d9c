# The same scores through every node

## The problem

On seven nodes, 100 of 100 searches ranked differently by the node asked. Each node took rarities and mean lengths from the segments
that it happened to search, replaced docs included. Scores had to become a function of the item, the query and the cut, with no round
trip added to a search and no work that grows with the fleet.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Each shard's own exact counts | Repeatable, but equal items score differently in small or skewed shards, and counting live docs costs a pass over each list |
| Ask all shards for counts first | A round trip for each search |
| Guess, and have the replies confirm the guess | A second round for every word that is new to the gateway, or near a rounding edge |
| A table whose number the cut's keepers carry | The table could change while no sequence does, so two replies with the same `cut` could differ. A search just after a small load would meet the table from before it |
| **A table for each range of the cut's age** (`c782f55`) | Chosen |

A sequence counts a shard's changes, so the sum of a cut's sequences is a clock that all nodes read alike. Each table says for which range
of it it holds, and starts where the one before it ends. The cut needs nothing added. A gateway puts a search's few numbers into the search,
so search nodes hold no table, and a cursor carries the same numbers.

Whichever gateway first needs the next table counts a few shards and stores the result by compare-and-set. The count may be rough and
unrepeatable, since only the stored one is used. Gateways fetch or make it at 50 to 90% of the present table's life, each at its own point.
A table lives for a quarter of the cluster's age, so a young cluster has fresh tables, and their number grows with the logarithm of its age.
Tables are made only on demand, so a load followed by a search gets one of the whole load.

## What it costs

- A search that outruns its table waits for the next. That happens in a young cluster, and at a gateway's first search.
- Searches must go on without the control group. After 3 s a gateway uses its last table, and says `provisional_scores`.
- An old cluster's table can be a million changes stale. Words that are new since then count as rare.

**A wrong guess:** that counting is always quick. Under texts of 100,000 distinct words each, a bystander's search waited 3 to 5 s for a
table. Segments of such codes are now left out (`ec44c69`), and an overlay is no longer sorted to be counted (`deb813d`). One run afterwards had a longest search of 406 ms.

## Counting only the commonest words

New nodes that were sent a burst of long prose (`bench --mix prose --warm-up 0`) [missed the 5 s](real-text.md#on-a-cluster). Their searches waited for the count,
which walked millions of rare words for a table of 12,000. The count also has room for only 300,000 words, and took the first that it met.
A common word that came later was left out, and scored as a rare one.

| Option | Outcome |
|---|---|
| Pass over more words that only one doc has (`7332dd75`) | The count fell from 9.0 to 6.5% of a node's CPU, and freshness was no better |
| Count before the first search comes | Not tried here. One node does so during a load, but under a burst a young cluster soon outruns each table |
| **Take about 25,000 words from each dictionary** | Chosen. One term in 256 is sampled, which gives the fewest docs that a word must have. Rarer terms are passed over by their counts alone |

With six of eight CPUs also running busy loops, the worst source's freshness p99 was 14.7, 3.1 and 3.3 s before, and 2.4, 1.3 and 1.4 s after.
The logs of those six runs were lost, and they were not repeated. The script is `bin/cold-prose` on `kept/cold-prose-runs`.

The price is that a word loses its docs in each dictionary where it is rare. `WordCountTrial`, on `kept/word-count-trial`, compares a table with the true counts.
It loads the JDK's 15,224 source files by package, so that segments differ in their words, or 6,000 texts of 1,000 words drawn by Zipf's law.
Each cell has one run before and one after. Errors are those of a word's rarity, among the 5,001st to 10,000th commonest words.

| Texts | Shards | Dictionaries | Mean error, % | Worst error, % | Of the 10,000 commonest, not listed | First search, ms |
|---|---|---|---|---|---|---|
| JDK | 1 | 26; 25 | 0.1; 0.7 | 13; 15 | 21; 124 | 922; 641 |
| JDK, larger heap | 1 | 23; 23 | 0.5; 0.8 | 32; 15 | 158; 132 | 479; 286 |
| JDK | 4 | 130; 129 | 0.0; 0.7 | 13; 16 | 3; 83 | 426; 473 |
| JDK | 12 | 213; 216 | 0.0; 0.0 | 18; 25 | 7; 13 | 2,683; 2,041 |
| Zipf | 1 | 20; 20 | 0.1; 2.2 | 1; 11 | 0; 0 | 509; 128 |
| Zipf, larger heap | 1 | 15; 15 | 0.3; 1.5 | 2; 8 | 0; 0 | 230; 176 |
| Zipf | 4 | 60; 67 | 0.2; 0.4 | 1; 4 | 0; 0 | 574; 587 |
| Zipf | 12 | 116; 116 | 0.0; 0.0 | 0; 24 | 0; 1 | 3,086; 3,050 |

Now the 5,000 commonest words were listed in every run, and none was off by more than 3.6%. Before, one run left out 36 of them, with errors of up to 54%.
WANDS still scores 0.768 with `best` and 0.754 with `any`. All nodes still agree, since only the stored table is used.

Small dictionaries gain nothing: one of up to 40,000 terms and 4,096 docs is still counted exactly, by its postings. The room for 300,000 words can still run out,
if more than a dozen dictionaries have few words in common. A word that is rare in each of many large dictionaries is not listed, whatever its sum.
Relevance on long texts was not measured, nor the burst on idle cores, nor a large old cluster.

## A field that is the query

BM25 alone put an exact package name first 721 times in 1,000. A bonus for a whole field would loosen every bound, and a term for each whole field
would fill the dictionary with terms that occur once. So a field of up to 16 words gets one of 4,096 marker terms, from its length and its first and last
word. A search ranks the marker's few docs in a pass of their own, and checks them by their positions. The main pass's bounds need not allow for the bonus.
On Debian's 63,000 packages, 1,000 of 1,000 random names now come first. That is another sample than the 721's.

Weights are summed as whole numbers, since replicas may hold a doc's fields in different orders. Rarities use `StrictMath`.

## Checks

`AgainstBruteForceTest` compares every node's reply and the brute-force scores while items change and indexes are reopened, on replicas
with different segments. `SameRankingTest` compares four real nodes across a crash. By hand, five real nodes took a load while one was killed
and restarted and another frozen for 4 s. Of 8,226 replies, 541 pairs of query and cut were seen through several nodes. None disagreed, and none was provisional.

Relevance on Cranfield and CISI was not measured again.

# Finding what was meant

## The problem

On WANDS (Wayfair's public set: 42,994 products and 480 searches with judgments) the default request found nothing for 31%. With `match: any` and stems, nDCG@10 was 0.746.

## What was tried

Options were tried in a model of the scoring in NumPy, which takes seconds for a run. It is about 0.002 off the product. Each row adds to the one above it, unless it says otherwise.

| Change | nDCG@10 in the model |
|---|---|
| Release 0.4.0, `any`: a word and its stem each earn half | 0.7436 |
| A word earns by its best form, at its stem's rarity | 0.7507 |
| Items with every word first | 0.7495 |
| Times the share of the words that the item has | 0.7547 |
| The same in a second model, which takes the best form in each field | 0.7567 |
| Words typed together or apart | 0.7613 |
| A field earns more by the share of it that the query makes up | 0.7651 |
| b of 0.4 beside that, so that shortness is not rewarded twice | 0.7698 |

| Not taken | Its gain by itself | Why not |
|---|---|---|
| BM25F, in two forms; the best field alone | -0.017 and -0.031; -0.021 | Agreement between fields is evidence |
| A tier for each count of words | -0.005 | |
| The share of words weighed by rarity | -0.012 | The rare word is seldom the thing that is wanted |
| A bonus for neighbouring words | +0.001 | Reads positions of every contender |
| Typos by default; only for unknown words | -0.004; -0.001 | |
| Feedback from the first hits, in 17 settings | -0.009 to +0.007 | A second round through all shards |
| A rarity for each field | +0.004 | The table would need counts by field. It is the next thing to try |
| The square root of the rarity, or a cap on it | +0.001 | Likely to harm questions in prose |
| A bonus if a field ends as the query does | +0.002 | It assumes the word order of English |
| No tier for items with every word | +0.012 | `best` promises that order |

The product scores **0.768** with `best`, and 0.2% of the searches are empty. `any` rose to 0.754. The goal of 0.79 was missed: the best of the model, without the tier, was 0.781.

About 100 settings were tried on this one set, and no second set with judgments was at hand. So 0.768 is likely a few thousandths too kind. Each change that was taken for its gain gained on both the
odd and the even searches, and none knows a language. The shares count only for up to seven words, since a longer query is prose, in which most words are no conditions. That was reasoned and not measured.

Wrong guesses: BM25F, nearness and feedback were expected to bring the most.

## Design

- **The best form.** Forms were summed, so `mid-century` counted its parts and twice their joined form. With the best alone, a stem, a synonym, another spacing and typed accents are all one mechanism.
  Bounds take the highest of a clause's forms too. A joined form first earned 0.9, and `vue.js` then ranked "js in vue" above "Vue.js basics". It earns 10/9.
- **Stages.** `best` ranks the items with every word, and the others only if the page is not full. A byte before the key keeps that order through merges, cursors and sorts.
- **Spacing** offers every cut of a word, where a dictionary would make matches depend on the table of statistics. Most cuts occur nowhere, which is found once for each segment and cached.
- **Suggestions** are counted by the shards. The table of statistics would have been free, but it lacks rare words, and knows nothing of filters or of later takedowns.
- **Statistics** lasted for a quarter of all changes so far, so a new language's commonest words could stay the rarest for long. A table now lasts for a thirty-second of the items, or 20 seconds at the recent rate.

## Shaping the page

A node keeps the best hits of each collapsed value. No hit of the true page is lost by that, since it has no more hits above it on its node than it has overall.
A cursor could carry each value's count, but would grow with every page. So a page is ranked from the start, and the cursor says only how deep to go.

A cursor carries the `now` of its boosts, or decaying scores would fall past it and repeat. `filter` takes the true time, because a client could forge the cursor and see an embargoed item.

## What it cost

Synonyms were first listed by the stems of their first words. With 9,000 lists and eight languages, the first search after `config apply` stemmed them all on the loop, for 6.8 s.
Now only those that begin like a typed word are stemmed, and that search takes 0.2 s. The largest query that is allowed in eight languages still takes 0.3 to 0.8 s on a cold node.

A plain search of a million items took 13 to 25% more CPU than 0.4.0's on the same index. A profile put half of that in parsing, and a fifth in bounding a clause by its best form. Both got a short path
for plain words. Afterwards it was still about 20% dearer, but on an index of a newer format, and with the parts in the same shares as before. The rest of the cause was not found.

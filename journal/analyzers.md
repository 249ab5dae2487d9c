# Stems beside words

**Problem.** `baked` did not find `baking`, and nothing could be configured. A query's words are analyzed once, and
each may be met in any field. That has to stay true when the fields have different languages.

Only the last option was built, so the others are arguments.

| Option | Why not |
|---|---|
| A whole Lucene analyzer for each field | Fields would disagree on what the words of a query are, so "each word in some field" loses its meaning. `runni` is no prefix of the stem `run`, and a typo has no stem. Stop words would make some titles unfindable |
| Stems in a second, hidden field | Right, but every part of a query that goes over the fields would need to know which term is for which |
| **The same words everywhere, and a marked stem at each word's position** | Chosen. A stem is one more way to meet a clause, looked up like any term. A field without a language runs no new code |

The price is twice the postings in a field with a language, and one cached miss in each other field for each stem.

- A stem is made from the word as it was written, and folded afterwards. Stemmers read accents and letters such as
  the Russian й, which folding removes. The folded word still matches by itself, so leaving accents out loses nothing.
- The word and the stem each earn half the weight. With the whole, choosing a language would double a field's share.
- Lucene counts stems in a field's total of terms and not in a document's length, so the average length is halved.

`AgainstBruteForceTest` mixes an English and a French field with three plain ones, and checks matches and scores.
Highlights are checked by examples. Synonyms were not built; they would be further alternatives of a clause.

# Words as people write them

## The problem

Six small cases showed searches that missed what was there, or could not tell two words apart: `batman` missed `Bat-Man`,
`dont` missed `Don’t`, `budget` missed `team_budget_2031.xlsx`, `c++` ranked `Vitamin C` first, a thumb missed the same thumb with a skin
tone, and バス (bus) tied with パス (pass). Unicode's word rules keep `node.js` whole and drop `++`, and ICU's folding takes every
combining mark for an accent.

## What was considered

Lucene's `WordDelimiterGraphFilter` cuts and joins words, but it works on what the tokenizer gives it, so it needs a whitespace
tokenizer in place of ICU's dictionaries. It was not tried. Instead ICU still finds the words, and `RunAnalyzer` (`dd2657c`) cuts them at
punctuation and adds other forms at the same position: a *joined* form (`wifi`) and a *bare* one (`c`, `ada`, `ecole`).

The index already analyzed each distinct run between spaces only once, and a run of ASCII letters never reaches ICU. So plain words cost
what they did. The price is one more posting for each joint.

- A query's `wi-fi` becomes (`wi` or `wifi`) and (`fi` or `wifi`). That needed no new kind of query, and an item with the same spelling scores highest.
- An apostrophe does not take a position, so the phrase `"dont look"` finds `Don’t look`. Cutting there, as at a hyphen, would have broken it.
- Neighbouring parts are joined as well as the whole chain, so that `email` finds `e-mail-only`.
- `c` still finds `C++`. Making `C++` a word of its own would be more precise, but would have taken matches away.
- Marks are kept by script, with a `FilteredNormalizer2` round ICU's folding. A second, unfolded term for every accented word would also
  rank `año` above `ano`, at the price of a posting and a union for a large share of European text. It was left out.

The first version failed its own test on a kana followed by a combining voicing mark, as macOS stores file names: the pairs were formed
before the two were composed. Composition now comes before the tokenizer.

## Pages of words with a vector

Fusion summed ranks down to the end of the page asked for, so a deeper page reordered the earlier ones: 200 hits held 146 items. Now only the first
100 ranks are summed, and later hits follow by their better rank. That order is a prefix of every deeper one, as long as both rankings are. The
vector's ranking is approximate, so a neighbour that a deeper search alone found could still shift a page. [That](bugs/hybrid-offset-pages.md) and
[a phrase over a joined word](bugs/phrase-misses-joined-word.md) were mended later.

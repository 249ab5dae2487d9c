# Real text

## The problem

`bench --mix long` repeats 60,000 bare words, so each is analyzed once. Real text has capitals, punctuation, rare words and scripts without spaces.
One cold node took about 11 MB a second of it, and analysis was half of the index's writer. Each Chinese character went through ICU and two foldings.

The text was the JDK's comments for English, which was 60%, and a Linux system's translated messages in eleven other languages. Chinese, Japanese and Korean were 15% together.
`--mix prose` now imitates it with made-up words.

## What was changed

| Step | By itself |
|---|---|
| `RunParts` cuts a run where no term can change. Plain words and stretches of ideographs, kana and Hangul then skip ICU | See the next table |
| A run's terms get their ids 128 at a time, and a word of one alphabet skips ICU's tokenizer | Not timed apart |
| A yardstick stays unless the sampled mean is three standard errors outside its range. Transcripts' lengths vary so much that noise revised it, which closes the overlays and has merges work every code out again | That work was 2.1% of one profile, and under 0.6% in each thread of a later one |

These are ns of CPU for a byte in `WordSplitter`, warm but with an empty cache of answers, from one run of each build on a busy machine.

| | Chinese | Japanese | Korean | English | German | Russian | Thai |
|---|---|---|---|---|---|---|---|
| Before | 198 | 244 | 68 | 23 | 47 | 39 | 164 |
| With `RunParts` | 46 | 62 | 29 | 24 | 48 | 47 | 228 |

So only the first three gain, and the further scan may cost the others a little. Three runs of versions of `RunParts` gave 181 to 228 for Thai.
With the real text in `bench-index`, side by side and once, applying a change fell from 93 to 67 µs, and a loaded item from 2,118 to 1,534 µs. That build lacked the shortcut for one alphabet.

The terms were compared with those of the uncut run on 262,000 real runs and 2 million random ones, and none differed. Two things were learned on the way:

- ICU gives all that an underscore joins to Katakana one type, so a run with an underscore is never cut.
- Whether a term's place covers a stray combining mark depended on whether anything else in its run was normalized. It now depends on its part alone.

## On a cluster

[The runs](figures-0.6.0.md#long-texts) were too short and the host too uneven to show a gain flat out. The long mix, which hardly changed, varied from 17,000 to 26,000 changes a second.
**New nodes still miss the 5 s at 4,444 changes of prose a second.** They now keep up with the changes, but in two runs of three they refused more searches than before: 48 and 56%, against 9 and 20%.

In a profile of one such node, the index's writer had 15% of the CPU, drains and merges 13%, the compilers 14%, and counting words for the scores 8%.
The count takes about 4 s of CPU, and the first searches probably wait for it. Passing over more words that only one doc has (`7332dd75`) took it from 9.0 to 6.5% in one pair.
Freshness was no better and scores would change, so that was not kept. Since those runs, [only each dictionary's commonest words are counted](scores-at-the-cut.md#counting-only-the-commonest-words).

## What is left

- With real text a lexicon is too large to hand on, so each overlay learns its words again. The three text indexes could share one.
- Each copy still analyzes and packs for itself. Sharing that was not built.

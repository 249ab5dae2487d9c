# One normal form for all text

## The problem

Testers showed that `botoes` missed `botão` in a Portuguese field, that a decomposed `sociétés` missed `société`, that `40` missed `38,40,42`,
that `H2O` missed `H₂O`, and that `“red wine”` was no phrase. Terms were folded last. So the tokenizer, the stemmers and the search for quotes each
saw the text as it was written, and each had its own short list of full-width characters.

## The rule

`NormalText` puts a run into NFKC first, and everything else reads only that. The lists of full-width characters and two character filters went.
`EquivalentTextTest` draws texts from every character that decomposes, and checks for each of the 36 analyzers that all four normal forms make the same search and the same terms.

The rule has one counterexample. NFKC turns `Acme™` into `AcmeTM`, which `acme` would no longer find. So stored text also gets the letters beside such a sign as a term.
Queries are strictly alike, and a text with a sign is found by all that finds its plain spelling, and by a little more.

The test found two faults in the first version: a Hangul letter after an ideographic space was taken for a sign, and cutting at signs and at points in one pass lost `häuser1` of `Häuser⒈000`.
NFKC also takes the Thai vowel *am* apart. It is put together again, so that ICU's dictionary reads what it read before.

## Stems without accents

| Option | Result |
|---|---|
| Stem the folded word | Not built: Lucene's stemmers know `ões`, `ých` and `ból` only with their accents, so today's matches would go |
| Fold the stemmers' endings | Not built: they are code, in a dozen classes of Lucene |
| Put accents back on the ending in every way. Store the written stem and the shortest, and ask for all | Built first. A stored `paes` was not found by `pão` |
| **The same, and store all** | Chosen. Words that fold alike have the same set of stems |

The price is up to 48 calls of the stemmer for each new word in 14 languages, and a few more postings. Over Debian's word lists, a new French word takes 9.7 µs where it took 2.6, and has 1.03 stems. A Portuguese one takes 27 µs where it took 2.3, and has 1.9.

## Numbers

A word with a comma or a semicolon between digits is cut, unless it reads as one number. `38,40` does read as one, so `40` does not find it: the other choice would let `5` find `3,5 kg`.
A list is stored whole too, because `38,4` is what a viewer has typed halfway.

## Arrays

An array in a text field was joined by commas. Stopping phrases at every comma would make `"hello world"` miss `Hello, world`. Storing a list would change the field's type
for every reader, deriver and backup. So the elements are also parted by U+2029, which takes a position of its own. Values that were stored earlier lack it until they are written again.

## Limits and completions

The limit of 640 words times fields dated from when each field had its own postings. It now counts languages.

`prefix` with `search_in` tested each match against each completion. The completions are now narrowed to the fields once for each segment, and rare ones are listed by their docs.
On 100,000 items with 50,000 completions, a search that failed after 5 s takes 0.12 to 0.34 s on a busy machine.

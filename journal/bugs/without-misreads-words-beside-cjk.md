# without-misreads-words-beside-cjk

Status: open
Rank: 2

`without` loses the symbol or the hyphen of a word that Japanese, Chinese or Korean follows with no space, as in `C++入門`, and so leaves out the wrong items.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 is wrong too.

## How it showed

`C++` left `C++入門` in. `C++入門` left out `C入門`, `Wi-Fi入門` left out `wi fi入門` but not `wifi入門`, and `#猫` left out every `猫`.

## The cause

A symbol before any letter was taken for punctuation, and only words of spaced scripts kept one in front. A run of mixed scripts was searched by its parts, never joined.

## The attempt

`b6d9164` kept a symbol before a letter of an unspaced script, gave a tag's symbol to its first character, and joined the words of a mixed run. It mended this case, and was undone:
a second tester showed two wrong answers that 0.3.0 does not give, [tag-after-text](tag-after-text.md) and [any-tag-matches-first-character](any-tag-matches-first-character.md).

Left to try: keep only its first part, the symbol after a spaced word, and compare generated texts and queries with 0.3.0.

## The test

`testbed/open-bugs/without-misreads-words-beside-cjk`

## The cost

None.

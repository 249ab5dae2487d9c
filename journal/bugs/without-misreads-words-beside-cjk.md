# without-misreads-words-beside-cjk

Status: fixed
Rank: 2

`without` lost the symbol or the hyphen of a word that Japanese, Chinese or Korean follows with no space, so it left out the wrong items.

## Who found it

An independent tester, a model that wrote none of the code, on real processes. 0.3.0 is wrong too.

## How it showed

`C++` left `C++入門` in. `C++入門` left out `C入門`, `Wi-Fi入門` left out `wi fi入門` but not `wifi入門`, and `#猫` left out every `猫`.

## The cause

A symbol before any letter was taken for punctuation, and only words of spaced scripts kept one in front. A run of mixed scripts was searched by its parts, never joined.

## The fix

`RunAnalyzer` keeps a symbol before a letter of an unspaced script, and gives a tag's symbol to its first character. `TypedText` joins the words of a mixed run.

## The test

`SpellingsTest.anUnwantedWordKeepsItsSymbolsBesideAnUnspacedScript`, and the two after it.

## The cost

The terms of such text changed. Indexes are built anew at the upgrade anyway.

## What was left

`C++/CLI` counts as the two words `C++` and `CLI`, as any text does that no single joiner holds together.

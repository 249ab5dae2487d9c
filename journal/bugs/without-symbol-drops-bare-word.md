# without-symbol-drops-bare-word

Status: fixed
Rank: 2

In a field with a language, or in quotes, `without: "C++"` also dropped `C language` and `C# basics`.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

The items were missing from the hits.

## The cause

The stem of `C++` is that of `C`, and an unwanted phrase was also sought by its bare words.

## The fix

An unwanted word with a symbol is not stemmed, and an unwanted phrase has no bare form.

## The test

`SpellingsTest.anUnwantedWordWithASymbolLeavesItsBareWordIn`.

## The cost

`without: "#tags"` no longer leaves out `#tag` in a field with a language.

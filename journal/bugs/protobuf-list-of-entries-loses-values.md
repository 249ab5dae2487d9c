# protobuf-list-of-entries-loses-values

Status: fixed
Rank: 2

A Protobuf list of messages whose name ends in `Entry` lost all but the last value of each key.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

It was taken for a map by its name and fields. A real map's unsigned keys also got a sign.

## The fix

Where a list was not declared as a map, a key that repeats gets an array of its values. Turning the whole list into an array [broke paths](protobuf-entries-change-shape-and-lift-takedown.md).

## The test

`TranslatorTest.listOfEntriesKeepsEveryValue` and `unsignedKeyOfAMapHasNoSign`.

## The cost

None.

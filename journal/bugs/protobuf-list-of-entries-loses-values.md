# protobuf-list-of-entries-loses-values

Status: fixed
Rank: 2

A Protobuf list of messages whose name ends in `Entry` lost all but the last value of each key.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

It was taken for a map by its name and fields. A real map's unsigned keys also got a sign.

## The fix

A message of the top level is never an entry of a map. A nested one that was not declared as a map stays a list if a key repeats.

## The test

`TranslatorTest.listOfEntriesKeepsEveryValue` and `unsignedKeyOfAMapHasNoSign`.

## The cost

Such a list of the top level is now an array, where it was an object.

# protobuf-entries-change-shape-and-lift-takedown

Status: fixed
Rank: 1

The first fix for Protobuf lists of entries turned an object into an array, so a path into it emptied and lifted a takedown.

## Who found it, and how it showed

A tester of the fixes for encodings, a model that wrote none of them. The registry was a stand-in.

## The cause

It changed the shape that 0.5.0 gave, and by the content of each event.

## The fix

Such a list stays an object. A key that repeats gets an array of its values.

## The test

`TranslatorTest.listOfEntriesKeepsEveryValue`.

## The cost

None.

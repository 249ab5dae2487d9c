# import-lifts-takedown-repeated-before-finish

Status: fixed
Rank: 1

A complete import lifted a takedown that was repeated after its fence, if an upgrade was finished between the two. No release had this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium. It was a regression of [this fix](fenced-import-lifts-later-takedown.md).

## The cause

The earlier release's rules do not date a repeated value, and the import went by the level at its own time.

## The fix

An import lifts no takedown whose cell has changed in any way since the fence. Those rules did note that much.

## The test

`KafkaTruncationTest.noImportMayLiftATakedownWhoseCellHasChangedSinceItsFence`. The tester's case is right.

## The cost

A split, or another reload's mark, between the fence and the import leaves a lost pardon's item hidden until a snapshot.

# expect-takedown-after-delete-is-lost

Status: fixed
Rank: 2

A takedown that was sent with `expect` after the delete was acknowledged and dropped, so the reused id was served.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

The answer was `deleted`, the same as when a takedown is kept.

## The cause

A tombstone turned every conflict in a kept group into `deleted`.

## The fix

A takedown that the tombstone cannot keep is a `conflict`, with the kept version and value, so the usual retry works. That holds for a put at the
stored version too. It is a rule of the new edition, so logs of 0.3.0 replay as they did.

## The test

`TombstonesTest.takedownThatATombstoneCannotKeepIsAConflict`

## What it cost

Nothing.

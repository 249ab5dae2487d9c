# new-life-loses-to-old-takedown

Status: fixed
Rank: 2

If a group that can hide starts its versions again for each life, a new item's harmless value loses to the old item's takedown, and does not return when that is lifted.

## Who found it, and how it showed

A model that wrote none of the code, with writes in a random order: 11 of 4,000 ids. The writes that it looked at were answered `superseded`, `conflict` or `deleted`.

## The cause

A cell holds one value, and a takedown binds across lives.

## The fix

The cell always holds the newest life's value. Each earlier life's last write is remembered beside it, as its life, its version and whether it hides, until a higher version passes it.
`RecordBuilder` hides the item while one of those is a takedown.

Refusing the new life's write as `invalid` was weighed. It mends only one order: where the old takedown comes second, it still replaces a value that was acknowledged.

## The test

`LivesTest.takedownsAndTheLastLifesValueEndAlikeInAnyOrderThoughVersionsStartAgain` shuffles and repeats three lives' writes, with restores between them, for 20,000 seeds.

# new-life-loses-to-old-takedown

Status: open
Rank: 2

If a group that can hide starts its versions again for each life, a new item's harmless value loses to the old item's takedown, and does not return when that is lifted.

## Who found it, and how it showed

A model that wrote none of the code, with writes in a random order: 11 of 4,000 ids. The writes that it looked at were answered `superseded`, `conflict` or `deleted`.

## The cause

A cell holds one value, and a takedown binds across lives.

## The fix

There is none yet.

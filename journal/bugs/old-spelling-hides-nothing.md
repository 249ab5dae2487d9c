# old-spelling-hides-nothing

Status: fixed
Rank: 2

After an upgrade from 0.4.0, takedowns in padded, caseless, `SET` or JSON columns were not in force until a snapshot.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

That release stored them as Debezium spells them.

## The fix

`OldSpellings` scans the group once, and withholds each such row with its item until an event brings the row again. They are still served until that scan reaches them. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.takedownInAnEarlierReleasesSpellingHidesItsItem`

## The cost

One scan of staging for each group with `hide_when` that Debezium fills.

# mysql-id-in-other-case-misses-takedown

Status: fixed
Rank: 1

A takedown whose id differed from its item's in case hid nothing, though the database joins the two.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium. The same was read in the manual for `citext` in a source of its own.

## The cause

Ids are compared byte for byte, so the takedown was stored for an id without an item.

## The fix

Such a takedown withholds every item whose id or link differs only in case or accents (`OtherSpellings`). See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.takedownInAnotherCaseHidesItsItemUntilItIsLifted`, `PostgresCaselessIdTest.takedownInASourceOfItsOwnHidesItsItemInAnyCase`, two tests in `DebeziumRowsTest`, and `OtherSpellingsTest` for bans and later items.

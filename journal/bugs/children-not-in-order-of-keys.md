# children-not-in-order-of-keys

Status: fixed
Rank: 2

Children with uuid, decimal, time or negative keys were out of order, so a link took the wrong parent.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. A ban of the first credited person missed her video.

## The cause

Each run of digits in a key counted as a whole number.

## The fix

`ChildOrder` compares keys column by column: numbers by value, and all else by its bytes. A list's header names its order, and from `upgrade finish` on any write sorts an older list. The audit of a table does too.

Spelling keys by their types was rejected: each stored child would get a second key, under which its delete must find it, and keys over HTTP have no type. So an enum sorts by its label, text follows no collation, and a decimal that Debezium sends as bytes sorts as that text.

## The test

`ChildRulesTest.listOfRelease05GetsTheOrderOfItsKeysValuesFromAnyWrite` and `keysAreInOneTotalOrder`.

## The cost

The key `part10` now comes before `part9`. A comparison takes longer, which was not timed.

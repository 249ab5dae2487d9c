# item-served-before-takedown-of-its-transaction

Status: fixed
Rank: 2

Through Debezium, an item that was inserted together with its takedown was served, unmarked, until that arrived.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium. Up to 1,065 of 5,000 were served at one time.

## The cause

The two topics were read apart.

## The fix

A new item waits until the tables that can hide it are staged up to its transaction (`NewItems`). See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.itemIsNeverServedAheadOfTheTakedownOfItsTransaction`, `DebeziumRowsTest.newItemWaitsForTheSourceOfItsTakedownsWhileOtherItemsGoOn`, and `TailsTest`.

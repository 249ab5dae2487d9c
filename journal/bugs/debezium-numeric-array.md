# debezium-numeric-array

Status: fixed
Rank: 2

A Debezium `numeric[]` column was served as base64.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote.

## The cause

Only a column's own schema was looked at, and not its items'.

## The fix

Decimals are decoded at any depth, and the items of a `jsonb[]` are parsed. Dates in a `json` field stay counts, in an array as alone.

## The test

`EventsTest.decimalsAreDecodedInArraysAndInKeys`.

## The cost

If such an event is read again after the upgrade, it conflicts with the base64 that is stored. A replay of its letter mends the value.

# mariadb-uuid-ending-in-zero-misses-takedown

Status: fixed
Rank: 1

With MariaDB's `uuid` type, every change of one row in 256 went to another id.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

The log drops trailing zero bytes, and Debezium 3.7.1 puts them back at the start.

## The fix

The stored ids, or else the UUID's version bits, decide which reading is meant. An insert that stays in doubt is a dead letter (`ShiftedUuids`, `DoubtfulIds`). See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.uuidThatEndsInAZeroByteKeepsItsId`, and the seeded `ShiftedUuidsTest`.

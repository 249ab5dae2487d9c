# omitted-field-lifts-takedown

Status: fixed
Rank: 2

An event or a lookup's reply that left out a field which can hide lifted its takedown, embargo, expiry or ban.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent a partial update for an item that was taken down. The manual described it.

## The cause

A value replaces its whole group, and a field that was left out was read as empty. So were Avro's null and Protobuf's unset fields and defaults.

## The fix

The value notes what it left out, and `Omissions` refuses it if that lifts anything. `LateStatements` lets a takedown stand that arrives after it. See [the design](../unread-events.md).

## The test

`UnstatedFieldsTest`, `PartialEventsTest` and `UnreadHistoriesTest`.

## The cost

A producer that pardons by omission, or by Avro's null or Protobuf's default, must say so with `paths.absent_is_null`. A cell whose event left such a field out has a mark of a few bytes.

# retyped-key-doubles-children

Status: fixed
Rank: 2

After a time in a child table's key got more digits, deleted children stayed and updated ones doubled.

## Who found it, and how it showed

A tester, a model, changed a MySQL key column from `datetime` to `datetime(6)`, and then deleted one child and updated another.

## The cause

Debezium counted microseconds where it had counted milliseconds. `ChildTables` knew only the columns' names, so it saw no new key.

## The fix

It keeps each key's `KeyShape`, which has the logical types too. A time is converted to the former unit to find its row. Any other new spelling is a gap, as for a new key.
Keys without schemas show no types, so there the change is still not noticed.

## The test

`DebeziumKeysTest.childrenAreFoundAfterTheirKeysTimeGetsAnotherUnitOrAreAGap`.

## The cost

The stored list of child tables, which is new in 0.6.0, has another form. After such a change the reader looks up each child's own row before it stages the event.

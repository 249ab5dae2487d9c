# second-type-change-converts-the-first-value

Status: fixed
Rank: 2

A second change of type converted the value as it was first written, so equal values parted and a ban missed items.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

From `double` by `long` to `keyword`, one 42 became `"42.0"` and another `"42"`.

## The cause

Staging keeps values as they were written, and converts them straight to the present type.

## The fix

The change is refused, with examples, if a value would come out otherwise than from its served form. A rollback is not.

## The test

`RetypedWritesTest.aSecondChangeOfTypeIsRefusedIfEqualValuesWouldPart`

## What it cost

Such values must be written again before the second change. A chain of types for each field would spare that, and needs a new format of the
configuration.

# mysql-snapshot-json-spacing-withholds-rows

Status: fixed
Rank: 2

A snapshot of unchanged MySQL rows with a JSON column made them pending.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes of 0.4.0.

## The cause

MySQL spaces its JSON in a snapshot, and not in its log.

## The fix

JSON is parsed without schemas too, and in a text field its spacing makes no conflict. See [one table of conversions](../one-table-of-conversions.md).

## The test

`RespellingsTest`

## The cost

Without schemas, a string that is valid JSON is no longer a string in a `json` field.

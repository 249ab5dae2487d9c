# base64-decimal-read-as-digits

Status: fixed
Rank: 2

Without schemas, a negative decimal of Debezium's whose base64 was all digits was read as that number.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

The table of conversions lets a string fill a number field.

## The fix

Without a schema, a number field refuses a string that may be base64.

## The test

`RowValuesTest.stringThatMayBeADecimalInBase64FillsNoNumber`

## The cost

With `decimal.handling.mode=string` and no schemas, a whole number of 4, 8, 12 or 16 digits is a dead letter too. No event tells the two modes apart.

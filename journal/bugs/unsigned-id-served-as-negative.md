# unsigned-id-served-as-negative

Status: fixed
Rank: 2

Through Debezium, a `BIGINT UNSIGNED` id from 2^63 on was served as a negative number.

## Who found it, and how it showed

A tester, a model that wrote none of the code, saw it with MariaDB and left it as a lead.

## The cause

By default Debezium sends such a column as a signed number, and its schema does not say so.

## The fix

If `column.propagate.source.type` shows the type, the event is a dead letter that asks for `bigint.unsigned.handling.mode=precise`. Otherwise no event shows it, and only the check through `database` can.

## The test

`RealRowsTest.unsignedIdIsNeverServedAsANegativeNumber`, with and without the remedy.

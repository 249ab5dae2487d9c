# staging-read-keeps-old-type

Status: fixed
Rank: 2

After a change of type, `GET /v1/staging` gave values of the old type, and read-modify-write was refused for good.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Staging gave `"1999"` for a `long`, and the write that sent it back was `invalid`.

## The cause

That route wrote the row as it was stored.

## The fix

It converts the values, as every other reader does.

## The test

`RecordWriterTest.stagingRowHasTheTypesOfToday`

## What it cost

Nothing.

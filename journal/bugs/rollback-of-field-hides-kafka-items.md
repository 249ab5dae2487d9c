# rollback-of-field-hides-kafka-items

Status: fixed
Rank: 2

`config rollback` of a removed field turned good Kafka events into dead letters. Also found as `restore-breaks-filling-a-field`.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

66 to 117 letters, and as many hidden items. After a restore, the fill of a new field was a `conflict` unless the field was the last in the file.

## The cause

A cell knew only how many field ids its sender had. A restored field has its old, lower id, and a restored cluster gives ids anew.

## The fix

The cell also keeps the lower ids that its sender lacked. A backup names the unknown fields.

## The test

`KnownFieldsTest.fieldThatARollbackRestoresCanBeFilled`, `newFieldCanBeFilledAfterARestoreWhereverItStandsInTheFile`

## What it cost

A few bytes in each cell of a group that has lost a field. Values that 0.3.0 stored lack the mark.

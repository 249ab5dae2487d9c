# replica-identity-index-loses-deletes

Status: fixed
Rank: 2

With `REPLICA IDENTITY USING INDEX`, each delete went to the id 0, and the deleted row stayed served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on release 0.6.0 with real Debezium.

## The cause

A made-up id was doubted only if it was outside the record's key. Here Debezium makes up the key too.

## The fix

A delete whose key may be made up counts only if its old row is the stored one. Otherwise it is a gap (`DoubtfulIds`). See [the design](../evidence-in-rows.md).

## The test

`RealRowsTest.deleteWithAMadeUpKeyIsAGapAndSparesTheItemOfThatId`, which also follows the remedy.

# revoked-key-acts-in-open-request

Status: fixed
Rank: 2

A revoked key still read new records, and still wrote, through a request that it had opened earlier.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A waiting feed gave a record, and an open upload deleted an item, 15 s after the revocation.

## The cause

The key was checked once, at the request's head.

## The fix

A request that has been open for 100 ms has its key checked again when its body ends, before each slice of its changes, and before a read is
answered.

## The test

`SecureClusterTest.revokedKeyNeitherWritesNorReadsThroughARequestThatItOpenedEarlier`.

## The cost

None.

# slow-read-brings-revoked-key-back

Status: fixed
Rank: 2

A node that had confirmed a revocation accepted the key again when an older read of the keys ended after it.

## Who found it

An independent tester, a model that wrote none of the code, by reading.

## How it showed

In a test with one slow read. The key then worked until the next read, or, if the control group was lost just then, until a peer had been asked.

## The cause

`Keys.adopt` took the result of a read whole, whatever the node had been told since the read began.

## The fix

It leaves out the keys that were revoked since then.

## The test

`KeysTest.aReadFromBeforeARevocationDoesNotBringTheKeyBack`.

## The cost

None.

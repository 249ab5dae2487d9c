# mapped-read-error-stops-node

Status: fixed
Rank: 2

A read error under a mapped index file stopped the whole node.

## Who found it

It was noted in [the check of outside assumptions](../outside-assumptions.md).

## How it showed

It was known from reading. After the fix, a real node outlived having its mapped text, vector and record files cut short, each in turn.

## The cause

The JVM reports such a fault as an `InternalError`, and only exceptions were taken for a damaged index.

## The fix

The writer, background jobs, reads of records and rankings take it for damage, so the replica is dropped and rebuilt. A ranking over several
shards is repeated on each, to find which.

## The test

`ShortageTest.aFailedReadOfAMappedFileCostsTheIndexAndNotTheNode`.

## The cost

None. The JVM raises the error shortly after the read, not at it, so one that arrives outside these places still stops the node.

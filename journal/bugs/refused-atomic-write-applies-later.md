# refused-atomic-write-applies-later

Status: fixed
Rank: 2

The Java client's first copy of a refused atomic write waited in a paused gateway, and its `add` counted twice.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

That of [refused-atomic-write-lands-later](refused-atomic-write-lands-later.md).

## The fix

The same: the shard remembers the refusal, wherever a copy waits.

## The test

`RefusedWritesTest`, whose companion line is an `add`.

## The cost

Each refused atomic write leaves a key of about 40 bytes for good, and each atomic write looks for its key in the store. A client that wants the very same lines applied later must change a version or a seq.

# refused-atomic-write-lands-later

Status: fixed
Rank: 1

An atomic write that was answered `conflict` was half applied later, and lifted takedowns.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. A paused hub held the first copy. When it woke, 40 hidden items were served with their old titles.

## The cause

Nothing was remembered of the refusal. The line that had failed was by then merely superseded, so its companions applied.

## The fix

From level 4 a shard remembers the refused lines by their hash (`RefusedWrites`), as [the rule](../late-requests.md) says. Until the upgrade is finished, the rules of 0.5.0 hold.

## The test

`RefusedWritesTest`.

## The cost

Each refused atomic write leaves a key of about 40 bytes for good, and each atomic write looks for its key in the store. A client that wants the very same lines applied later must change a version or a seq.

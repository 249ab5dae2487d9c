# follower-stuck-after-copy

Status: fixed
Rank: 2

After a long copy of the store, a leader could stop sending entries to that follower, until the leader changed.

## Who found it

A first load of 450 million items on 192 machines. Nine staging followers had not caught up five minutes after it ended. Their logs are lost, so
it is inferred that they had this fault. The first local attempt showed the same symptom, with one follower stopped for 80 ms in every 100.

## How it showed

The copy ended, the follower took a few dozen entries, and then nothing happened for five minutes. Both nodes were idle, answered pings, and logged nothing.
`status` rightly said that the copy had not caught up. No write was lost, but the shard had only two current copies.

## The cause

The Raft library sends a follower nothing until a reply names the flow number of its last request. A ping carries that number too, so that its answer makes up for a lost append.

Entries that came during a copy are read from the leader's disk. If a ping was answered during such a read, the library asked again with the next number, and that request was dropped, since a read was under way.
The first append then left, and put its own number back as the awaited one. Every later ping carried that old number.

Heap dumps showed the follower with nothing to apply at entry 1,143, and the leader, at entry 5,513, still waiting for a reply.

## The fix

`RaftTransport` notes the number when the library asks, and no longer when an append leaves.

## The test

`BadDiskTest.followerCatchesUpAlthoughAPingOvertakesTheReadOfItsEntries`, which fails without the fix. [Slow followers](../slow-followers.md) has the runs with real processes.

# Outside assumptions

Tests against a library pass for as long as they share the code's picture of it. So the code was read
beside the libraries' sources and docs, by a reader who had not written it, and so were the new
parts of 0.2.0 and every caveat in the manual. The connectors' libraries are in their own entries.
Each bug below but the last has a test that failed before the fix.

## Bugs

| What was assumed | What is so | What followed | Fix |
|---|---|---|---|
| A read of the cut needs to verify the shards that its node knows | A read goes on across epochs, and a split's epoch adds a shard | A gateway that heard of a split late took the new shard's sequence from any majority, so **a read could go back** | 2c1b475: a read verifies the whole range |
| A takedown may overtake the throttled lines beside it | A `patch` has no version, so order is all that it has | Of "show, hide" in one request only "hide" applied, and the resent "show" **undid the takedown** | 6c6ae7d: a takedown takes along the earlier lines of its item and group |
| A part of a request is refused whole or not at all | A shortage of room refuses single lines | Past 512 KiB, a later `patch` overtook a refused one, whose resend then won | 6c6ae7d |
| MicroRaft commits with a majority | With half of four or more voters (`RaftState.logReplicationQuorumSize`) | An old disk did not wait for the one peer that it had made a quorum with, and **helped to elect a leader without those writes** | 847f9f8 |
| A store that refuses a write will take it later | After a background error RocksDB stays read-only. Its docs promise to resume by itself only after a lack of space | A leader throttled its shard for good. A follower went on applying, and its heap grew without bound, as with any store slower than the log | c53fd6c, below |
| An entry will come to start a write-back | A node that gains a replica lowers each shard's budget, and a shard over its budget admits no entry | Writes were throttled until something else wrote back | c53fd6c |
| A node's copy of the API keys is recent | Only a request refreshed it, and a restart reset it to the first admin key | In any outage of the control group, **a key revoked long before worked** on an idle or restarted node | 845ff8d: nodes read the keys every 30 s, and keep them on disk |
| A copy of the keys under 50 ms old may refuse an unknown key | The key may be newer still | A new key got 401 once in `SecureClusterTest` | An unknown key waits for a read that began after it arrived |
| Lucene maps a file in one piece | In pieces of 16 GiB | A run of vectors past that size (5 million of 3,072 dimensions) could not be opened, so its replica would be rebuilt for ever | A larger piece. Tested on a sparse file only |
| The package holds the product | It held the launcher's whole class path | Every machine had the testbed, with the class that starts a node without a defence, and a Kafka broker | c594223. Checked by listing the tarball's jars |

The package also showed that two things had worked by accident. Kafka's client needs Jackson 2 and jose4j for
OAUTHBEARER, and got them from the broker. And the broker lowered the versions of two jars. `bin/package` now fails if
the product's jars are not those that the testbed runs with.

### A replica that outruns its store

| Option | Why not |
|---|---|
| Stop the node | A slow disk would become a crash, and a restart holds the same log on the heap |
| Take entries, but do not apply them | They stay on the heap as entries |
| Have the leader throttle for its slowest follower | One slow disk would slow the shard, which a majority exists to prevent |

So it takes no entries, as a follower with a full disk does, and it hands leadership over. The limit is one and a half
times the budget at which a leader throttles, so that a follower as fast as its leader should not meet it. If the leader's
log moves past it, it gets a copy in a fresh store, which also replaces a read-only RocksDB. The check costs a few
additions for each append, and nothing for each change.

## Found sound

| Library | Read | Assumptions that hold |
|---|---|---|
| MicroRaft 0.9 | `RaftNodeImpl`, parts of `RaftState`, the handlers of appends and votes, the tasks for reads and writes | A deposed leader fails its proposals as indeterminate before any truncation could call them not applied. A read counts only answers sent after it began. An empty append may go unanswered. The leader's own vote for a commit is its flushed index |
| RocksDB 11.8 | The binding's docs, and the wiki on background errors | Writes without its log are lost until a flush, and every checkpoint flushes. Each iterator's status is checked. Snapshots and batches are not used after a close |
| Lucene 10.6 | `MemorySegmentIndexInput` of an earlier version, as 10.6's sources were not to be had; and small programs against the jar | Closing a mapping makes a reader in another thread throw, not crash. An input outlives its directory. A writer commits when it is closed. Bit sets of unequal lengths intersect and subtract |
| Netty 4.2, Vert.x 5.2 | The queue of pending writes, and the request's count of bytes | A void promise may be queued. The count includes the chunk in hand, so the limit on a body holds without `Content-Length` |

Of our own code, these were read with no finding: the row cache, the change log and write-backs in pieces; the
shared log's sweeper; a split's filling, seal and drop, and feed cursors across it; the index's record logs, reused
files, checkpoints and overlays; view leases and relays; dead letters in shards; exports; the audit of sources. A file is closed
only once no view and no durable checkpoint names it. No size overflows at 10 million items a shard, by
arithmetic; none that large was run.

One wrong guess: sealing an epoch seemed to accept heads from a map without the newest shard. A test of `Sealing` alone
agreed, but its caller checks that.

No flag, property, variable or route takes a defence away from `freshet node`.

## Left open

- A replica with a read-only store is not reopened. Until a copy replaces it, or its node restarts, its shard has one copy less
  and its node's log is not cut. Only a warning in the log says so.
- A node with a new data folder accepts the first admin key until it has read the keys, even if that was revoked.
  Otherwise nobody could ask it why it does not join.
- A restore brings back keys that were revoked after the backup. The backup cannot know of them.
- A read error under a mapping is an `InternalError`, which stops the node rather than rebuild one replica. This was not tried.

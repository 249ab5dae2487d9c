# Rolling upgrades

## The problem

The upgrades to 0.3.0, 0.4.0 and 0.5.0 stop the cluster, and have no way back but a backup. At 900 million items neither is acceptable. Six things stood against a rolling one.

| What stood against it | What is done now |
|---|---|
| `Frames` wanted an equal version | That version covers only the framing. The hello names the release's levels and the cluster's |
| A shard's leader and store wrote the newest format | They write that of the cluster's level |
| `FolderClaim` raised the folder's format at the start | It is raised when the cluster's level is |
| `CheckpointFile` discarded an older index | It reads the versions of all the release's levels, and writes the cluster's |
| `Marks` has no length | Unchanged. A new mark needs a new edition, which begins only after the finish. An unknown flag is now refused, where it was misread |
| Strict YAML is parsed inside apply | A node whose release is ahead of the cluster refuses a new text |

## How a node learns the level

The level is a number in the control group's map. That is not enough: a shard's leader may have the new map before its follower, and send it an entry of the new format.
If the follower is killed then, the older release would accept its folder and fail inside the log.

| Way | Verdict |
|---|---|
| Two steps in the map: all mark their folders, then all write | Not built. A node that is cut off either holds up the second step for good, or returns unmarked |
| A check in each reader of a format | Not built. Every later format would have to remember it |
| The level in every frame | Not built. It costs a byte and a check for each message, for news that comes once a release |
| **A new hello on the connection, before any other message** | Chosen. It reuses how a node tells of joining a cluster, and costs a sender one comparison |

The receiver marks its folder on the loop, with two fsyncs, once in an upgrade. My first version carried on after a failed mark and only refused its peers. But that node then skipped deltas of the map
while reporting that it had caught up. It now stops.

A level is learned only from a node of the same cluster, and a newcomer whose folder is ahead of the cluster is refused. Otherwise an empty node that had met another cluster could finish this one's upgrade.

## Configurations

Ignoring unknown settings would let two replicas decide one entry differently. Giving each setting a level would allow most changes in an upgrade, but one forgotten level would stop every older node at once.
So all new texts are refused on newer nodes. The price: once every node is upgraded, a change of configuration needs the finish, or one gateway taken back.

## The proof

`RollingUpgradeTest` edits four source files by pattern and compiles them into a second build. Whole copies of those files would go stale unnoticed, and a pattern that no longer matches fails the test.
Its log entries and its call to the cut's keepers are unreadable to this build. The test took 124 s on a busy machine. With `ByLevel` changed to give the newest format always, it failed: an older node stopped itself.
Its second index format differs only in its number. No real change of the index's files has gone through a level yet.

## What a client notices

A stopping node already finished its requests and handed over its leaderships, so that was measured and not changed. In `bench --scenario rolling-restart`, three nodes and the load shared four cores of a busy machine.
They held 20,000 or 30,000 items and took 1,000 changes a second, while the Java client sent 100 searches and 25 writes a second. None of its requests failed in any run.

| Load on the machine's 32 cores | Search p99, ms | Worst freshness, s | Verdict |
|---|---|---|---|
| 95 to 130 | 510 | 11.5, from a backlog before the first stop | Missed |
| Rising to 200 | 8,487 | 58.6 | Missed, and 152 of the benchmark's own searches failed |
| 45 to 80, with [the first searches mended](first-searches.md) | **71** | 0.4 | Met |

Other programs used the same cores, which is the likely cause of the misses. The third run also had a later build, so it does not prove that.

# Dropping level 3

## The problem

About 45 conditions outside the write rules, and `ImagesBefore06`, served only a cluster that still works at level 3, that of release 0.5.0.
Raising `Release.OLDEST_LEVEL` to 4 lets them go, but a folder of any release must still open. Changing the constant alone would do harm in three ways:

| Trap | Why |
|---|---|
| The first upgraded node ends the upgrade for all | A folder that is marked with level 4 at its start tells its peers so. Running nodes of 0.6.0 at level 3 would follow, and those of 0.5.0 would stop |
| Searches close unannounced | `upgrade finish` is refused while a default of 0.6.0 would close searches, and names each remedy (`NewDefaults`). A start at level 4 skips that |
| An empty node is turned away | A new folder would get level 4, and `Hellos` refuses a newcomer that is ahead. A cluster of three with a lost disk could then never finish |

## The options

Only the last was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Ask the seeds at the start, and mark level 4 if none is at level 3 | It needs new network code, and a peer that is cut off just then is still stopped later. The second trap stays |
| Refuse an old folder without a flag | Safe, but every upgrade of old data would need a new step, and the second trap stays |
| Refuse old nodes, but keep writing 0.5.0's formats | The way back would stay, but only about eight conditions on messages could go |
| **Keep the cluster's level at 3, and write level 4's formats there** | Chosen |

A node now tells its peers that it is at level 3, and that its oldest level is 4. The releases 0.5.0 and 0.6.0 already refuse such a peer and serve on, so the first trap needed no change in them.
Two nodes that both lack the cluster's level work together. The folder says `freshet data 3, closed to earlier releases`, which those releases refuse, and quote as they do. A new folder says the same until it meets its cluster.
`upgrade finish` asks about the new defaults as before.

## What it costs

- 0.5.0 could go straight to 0.7.0 one node at a time. That now takes a stop, or a step through 0.6.0.
- A node that gets 0.7.0 by mistake in a running cluster of level 3 can go back only with an emptied folder. That was already so from 0.4.0 and earlier.
- A cluster gets its level with its first shards. So empty nodes of 0.6.0 and 0.7.0 no longer found a cluster together.

## What went, and what stayed

About 30 conditions went, with `ImagesBefore06`, erasure's partial passes and its refusal `NeedsUpgradeException`, and the writing of log format 7. That is about 230 lines.
Each place now does what it did at level 4, which a cluster could reach straight after its start.

| What stayed | Why |
|---|---|
| `ClusterMap.isClosedBy`, `NewDefaults`, and the conditions in `FirstReads`, `NewReads`, `ConnectWatch`, `Gaps`, `Reloads`, `Slots`, `UnaskedItems` and `TimeVersions` | They hold back defaults until the finish, and most of those can close searches. I could not show that each would only name its source |
| `ChildKeys.arePlain` | It is how `DebeziumKeysTest` makes the keys that 0.5.0 stored, to test their reader |
| `Doubt.closedBefore06` | It decides how a stored gap's number is read, and which gaps of an old backup a restore asks about |
| `Purger.Question.heedsPassWait` | A node of 0.6.0 takes an asker without it for one of 0.5.0 |
| All editions, `EarlierLinkRules`, `staging/earlier`, `MetadataLetters` and `OldSpellings` | They read stored data. A killed node of any release has a log to replay, and a finished upgrade does not begin the logs anew |

Three tests of deleted behaviour went. The upgrade in `ErasureOfEverythingTest` now goes from level 4 to 5, and requires every erasure to be done before the finish, where it let some wait.
[The last check](last-check-upgrades-0.7.0.md) has the runs with real releases.

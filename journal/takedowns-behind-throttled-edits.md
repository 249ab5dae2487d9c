# Takedowns behind throttled edits

## The problem

With a nearly full disk or memory, staging refuses edits and still takes takedowns. A connector stages its stream in order, with a few batches in flight.
Once those were all refused it read nothing more, and a takedown behind them waited until there was room.

## Options

| Option | Verdict |
|---|---|
| Let connectors use more of the disk | Only moves the mark, towards [the bug that the mark ended](bugs/edits-fill-all-disks-for-good.md) |
| Keep more batches in flight | A backlog has no bound, and the heap has |
| Let the sink drop edits, and start again from the checkpoint later | Readers flush the sink and then judge by what staging holds, as for each of Debezium's deletes. They would either block there or judge wrongly |
| A second reader that stages the takedown itself | It could pass a delete and a creation of the same id, and that delete would then be superseded |
| A second reader that only hides | Chosen. It changes the outcome of no event, moves no checkpoint, and has no pardon to pass |

Only the last was built.

## PostgreSQL

The scout that looks past large transactions already announces takedowns from a temporary slot. It now also starts when a batch has been throttled for two seconds.

## Kafka

An announcement cannot be used here. Debezium's events are ordered by their place, so an earlier event would be staged just above it, and pay it.
`TopicScout` uses the hold that a reader already places for a change that it keeps back. That lies just above the row's present version, and any newer value lifts it.

That was not enough. When room returned, an edit from before the takedown lifted the hold, and the item was served until the reader reached the takedown.
So `EarlyHolds` sends a new hold in the same request as each such edit. Once the reader has passed a takedown, a hold that is still there is released, since the reader may have skipped the event.

## What is left

- An edit can still show the item until its takedown is staged: after a restart in between, in a partition that is lent to another node, or beyond 100,000 waiting takedowns. Replies name the source meanwhile.
- An item that is taken down and pardoned within the backlog stays hidden until the backlog is staged.
- Nothing reads ahead for a topic of children.

# throttled-edit-holds-connectors-takedown

Status: fixed
Rank: 3

With under 256 MiB of free disk, a connector's takedown waits behind its throttled edits until there is room. Replies say so.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It made 20,000 edits in PostgreSQL with 200 MiB free, and then a takedown.

## The cause

A connector stages its stream in order. [The fix of full disks](edits-fill-all-disks-for-good.md) throttles edits from 256 MiB, where writes used to stop at 128 MiB, so it widened this.

## The fix

A connector that is throttled for two seconds reads ahead, and hides the items of waiting takedowns and deletes. [The journal entry](../takedowns-behind-throttled-edits.md) has the options.

## The test

`PostgresThrottledTest` and `KafkaThrottledTest`, against real servers.

## The cost

While it is throttled, a source reads its backlog twice. PostgreSQL needs a spare slot.

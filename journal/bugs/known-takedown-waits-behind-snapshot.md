# known-takedown-waits-behind-snapshot

Status: fixed
Rank: 1

A takedown that was made during a repeated snapshot waited for good in a quiet partition, and its item was served.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with real Debezium.

## The cause

`BehindSnapshot` kept the change back, and served the snapshot's row meanwhile.

## The fix

`WithheldRows` holds the row. A takedown or a delete hides the item at once, and any other change makes its group pending after three seconds. Connect's committed offset now ends the wait too. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.takedownOrDeleteThatWaitsBehindASnapshotHidesItsItem`

## The cost

An item is also hidden while an older takedown waits that its snapshot has overtaken. In a database with no further change, a row stays withheld.

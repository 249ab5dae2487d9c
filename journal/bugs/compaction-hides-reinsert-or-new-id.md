# compaction-hides-reinsert-or-new-id

Status: fixed
Rank: 2

If compaction took unread events of Debezium's, a takedown in a row that was inserted again was dropped, and an item whose id had changed stayed served under the old one.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes and a real broker, with events that a script wrote.

## The cause

Only an insert could start a live row's versions again, and compaction had taken it. And a sweep was called only once tombstones could have expired, though a changed id has none.

## The fix

An update that the database made after the stored value, with a lower version, starts the versions again. In the owner group it is a dead letter with a hold.
If the id is outside the key, any hole calls a sweep.

## The test

`PlacesTest.newerUpdateWithALowerVersionIsOfANewRow`, `EventsTest.newerUpdateWithALowerVersionWithholdsItsItemUntilItIsReplayed`,
`CompactedTopicTest.idThatACompactedUpdateChangedIsWithdrawn`.

## The cost

One sweep after each compacted backlog of a table whose id is outside its key.
If the surviving event is the insert, or an update with a higher version, [nothing shows that the item is new](compacted-reinsert-keeps-old-groups.md).

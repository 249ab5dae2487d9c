# new-child-key-after-upgrade-keeps-deleted-children

Status: fixed
Rank: 2

In an upgraded cluster, a child table's new primary key still left deleted children served.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with real PostgreSQL and Debezium.

## The cause

Release 0.5.0 noted no key's columns, so the first event after the upgrade stood for the stored rows' key.

## The fix

A reader that has offsets and no such note takes the columns from the last events before those (`ChildKeys.recall`). That covers a restore too.
If the topic has dropped them, the table counts as having had an unknown key, so an update or a delete that finds no stored row is a gap.

## The test

`DebeziumKeysTest.keyOfChildrenThatAnEarlierReleaseStoredIsFoundOrIsAGap`

## The cost

A table with an unknown key costs a read of staging for each poll, as one whose key has changed does.

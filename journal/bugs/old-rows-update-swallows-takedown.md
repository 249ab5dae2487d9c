# old-rows-update-swallows-takedown

Status: fixed
Rank: 1

If a row was inserted again under another key, and so in another partition, the old row's last update could swallow the new row's takedown in a backlog.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with PostgreSQL and Debezium itself.

## The cause

A batch folds a group's changes into the one with the highest version. The new row's versions had started again, so that was the old row's, which staging then rightly refused.

## The fix

Debezium's events are folded only within one partition, and not into one that the database made earlier. Staging judges the others by their places.

## The test

`BatchTest.databasesEventsAreFoldedOnlyInItsOrderAndInOnePartition`.

## The cost

None.

# reused-id-loses-rows-under-sync-standby

Status: fixed
Rank: 1

If a deleted id was used again while the commit waited for a synchronous standby, the new item lost its rows in the source's other tables.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

With the standby away for 2 s, two new items had an empty second group for good, and one of them was served though its creator was banned.

## The cause

The fix of [child-row-before-creation](child-row-before-creation.md) announced those groups at a version that named no transaction. The log delivers a
commit before it shows, so the fetcher found no row, and withdrew the group.

## The fix

A debt that names no transaction waits for every open writer of its table that the log has delivered up to the debt's position (`RecentCommits`). Writers
that were open when the session began count as delivered.

## The test

`PostgresItemsTest.rowOfANewItemIsNotReadBeforeItsCommitShows`, and `writerThatHasNotCommittedHoldsUpNoNewItem` for the other side.

## The cost

One more query a second. A writer that stays open across a start of the connector holds such debts up until it ends.

## What was weighed

The creation's own transaction is not enough, since the row may be of an earlier one. Waiting for every open writer would hide new items behind any long
batch job.

# busy-keyless-children-stay-pending

Status: fixed
Rank: 2

In a child table without a key, an item whose mapped values kept changing was pending nearly all the time. So was one whose child has a generated column, and was changed in savepoints.

## Who found it, and how it showed

The model that fixed [busy-children-stay-pending](busy-children-stay-pending.md), by reading. A test showed that each such change left the group pending.

## The cause

Each change raised the item's debt before the last one was paid. `FamilySighting` completed only a child that has a key, and whose row names the change's own transaction.

## The fix

`KeylessLists` reads the item's rows, and holds the stream until the log has passed that reading. The list then replaces the debt of the last change that the reading showed, unless it missed an earlier commit.
An item with a child below its table's floor is left to the fetcher, since that child may be a block which nobody deleted. A row from a savepoint completes its last change that showed.

Holding only the item's changes, as `HotItems` does, was rejected: a parent's pardon could pass them. Counting equal rows up and down needs no reading, but a log that is read twice would count twice.
The first version kept the earlier changes' removals, which parted their announcements from the list. Its test passed, but on a real node 95 of 130 searches still missed the item.

## The test

`PostgresChildrenTest.childThatNeverRestsIsServedAsEachOfItsTransactionsLeftIt` and `burstOfChangesWithoutAKeyLeavesNoMomentInWhichItIsPending`. `listWithoutAKeyThatShowsALaterCommitAndMissesAnEarlierOneEndsNoDebt` guards the order of commits.

## The cost

The source's later changes, takedowns too, wait for one query and one round of the log, and for at most a second. The stream makes that query itself.
The group is still pending while the connector is more than a second behind, if the list takes over 1 MiB, if the table is left empty, or if it has over 16 MB and no index on the item's id.

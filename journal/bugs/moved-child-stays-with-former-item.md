# moved-child-stays-with-former-item

Status: fixed
Rank: 1

After a crash, a child that had moved was on both items.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. A child with a serial key was edited and then moved, with a large commit in between, and the node was killed. Up to 100 of 100 blocks stayed behind.

## The cause

After a crash, a child's own row is ahead of the log that is read again. The earlier edit found the former item that the later move had put there, and cleared it. The move then had nobody to tell.

## The fix

`ChildHomes` forgets former items only once staging has the commit that wrote the own row. Debezium's `ChildCopier` tells the items at the own row's version, and so did not have this mistake.

## The test

`PostgresChildrenTest.ownRowThatIsAheadOfTheLogKeepsItsFormerItemUntilTheMoveIsRead`.

## The cost

None.

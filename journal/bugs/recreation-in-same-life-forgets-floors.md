# recreation-in-same-life-forgets-floors

Status: fixed
Rank: 2

An item that was created again in its old life forgot its floors, so an older write lifted its embargo.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, showed it on a real node. After a delete and a creation, all in life 1, a bulk job's version 1 replaced the embargo of version 2.

## The cause

`QuotedLives` took any write to a cell without a value for its life's first, and dropped the floor.

## The fix

A floor stays for writes of the life in which it was written. See [one order](../one-order.md) for the rule.

## The test

`LivesTest.itemThatIsCreatedAgainInItsOldLifeKeepsItsFloors`.

## The cost

Such an item's groups need versions above their floors, as they do without lives. Where release 0.5.0 created the item again, a floor whose write named no life still yields to one that does.

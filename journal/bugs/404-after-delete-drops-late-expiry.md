# 404-after-delete-drops-late-expiry

Status: open
Rank: 2

If a delete and a later version's 404 both overtake a looked-up time of `serve`, or its announcement, the id's next item may be served.

## Who found it, and how it showed

The fixer of [404-ends-late-expiry-of-deleted-item](404-ends-late-expiry-of-deleted-item.md), a model, with its tester's script of random orders on a real node.
Of 1,200 ids, 7 were served that should have been hidden. Another 7 stayed hidden or pending that should have been served.

## The cause

It is not traced. By reading, a debt that a 404 pays after the delete raises the floor and leaves no last value's version, and an announcement below a floor makes no debt.

## The fix

None has been tried.

## The test

`testbed/open-bugs/connectors/404-after-delete-drops-late-expiry`, which is expected to fail. It has one of those orders.

## The cost

None yet.

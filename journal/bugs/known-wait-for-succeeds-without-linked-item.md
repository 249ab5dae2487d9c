# known-wait-for-succeeds-without-linked-item

Status: fixed
Rank: 2

`wait_for` with a link write's token succeeded without the item, if its parent could not be read soon.

## Who found it

It was a known limit. An independent tester, a model that wrote none of the code, showed it on release 0.3.0.

## How it showed

With the parent's leader frozen, a search answered 200 with no hit.

## The cause

The wait gave up after 2 s or half the timeout, and at any error, and then went on with the token as it was.

## The fix

It asks until the query's deadline, and then fails. It also asks a child that took the item before its parent was read.

## The test

`LinkedGroupsTest.aLinksTokenFailsWhileTheParentCannotBeRead`.

## The cost

Availability, in a cluster with a linked group: a query with a token fails while the token's shard has no leader, or an earlier link there
waits for a shard that has none. A gateway remembers the last token that it settled for each shard, and needs no leader for that or an older
one.

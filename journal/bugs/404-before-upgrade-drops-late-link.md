# 404-before-upgrade-drops-late-link

Status: open
Rank: 2

If release 0.6.0 kept an item's link beside a lookup's 404, a late link below that 404 still loses after the upgrade, so its parent's ban or expiry misses the item.

## Who found it, and how it showed

`AnyOrderTest`, in 1 of 12,000 histories with an upgrade. Under 0.6.0, version 1 links to a parent whose expiry is in the future, and a 404 comes for version 3.
After `upgrade finish`, version 2 arrives, which links to a parent that has expired. The id's next item is served. Release 0.6.0 lost such late values too.

## The cause

Release 0.6.0 stored the 404's version in place of the link's. So nothing says that version 2 is newer than the link that was kept.

## The fix

None. Rows whose 404 came after `upgrade finish` keep both versions, and are right.

## The test

`AnyOrderTest.soDoesAnOrderThatIsInterrupted` fails with `-Dhistories=6000`. The default number of histories does not reach it.

## The cost

None yet.

# late-link-of-deleted-item-misses-ban

Status: open
Rank: 2

If an item's delete overtakes its move from a harmless parent to a banned one, the id's next item is served. It remains of `late-line-of-deleted-item-drops-its-ban`.

## Who found it, and how it showed

That bug's fixer, a model, read it in the code and then showed it on a real node. With the move before the delete, the next item is hidden.

## The cause

A tombstone reads no parents, so `Remnants.keeping` takes a late link only in place of one that it has kept.

## The fix

None has been tried. Keeping every late link would hide the item. But a new item's counter could then take over the old item's harmless parent, and erasure would spare that link.
So a link that is taken over must stay marked as inherited until its parent has been read.

## The test

`testbed/open-bugs/core/late-link-of-deleted-item-misses-ban`, which is expected to fail.

## The cost

None yet.

# late-expiry-of-older-life-is-dropped

Status: fixed
Rank: 2

An older life's embargo or expiry binds the id's next item only if it arrives first.

## Who found it, and how it showed

A tester, a model, showed it on real nodes in two of two runs. Its control passes.

## The cause

The fix of [old-export-fills-and-hides-new-life](old-export-fills-and-hides-new-life.md) made no remnant on a living item, though the manual promises any order.
Late lines were also compared by version alone, and one that lifted a time left no trace.

## The fix

An ended item's last word leaves the same remnant whenever it comes, until the new item has a value of its own. Late lines are ordered by life and then by version,
and the newest is noted beside the floor. [Its links](late-link-of-deleted-item-misses-ban.md) follow the same rule.

## The test

`KeptToHideTest.timesAndLinksOfEarlierLivesGiveOneRecordInAnyOrder`, which fails without the fix. It compares 3,000 histories of three lives with shuffled and repeated copies.

## The cost

An old export again gives a living item its times, as it would have if it had come first. The write rules have no clock, so they cannot tell a time that is harmless.
The earlier bug's test demanded the opposite, and now covers only the link. The line is still answered `superseded`.
By reading, a late line is still dropped if the new item has already written some children to that group, or announced it with its life.

# Linked groups that are announced, removed and brought back

This continues [linked-groups.md](linked-groups.md), and replaces what that says of owed parents, of restarting a fan-out, and of
giving up a token's wait.

## An item mirrors its parent

In release 0.3.0 "owed" meant two things on a linked cell: the parent has not been read, or the parent is itself announced. Only a
read paid either. So a ban under an announcement never arrived, and a resolver walked debts that it could not pay.

| State of the cell | Holds | Ends by |
|---|---|---|
| Unread | No value | A read of the parent, begun after the link was set |
| Mirroring | The parent's stored value, and its announced version if there is one | The parent's next change, which a spread brings |

A spread may be older than a link, so it still cannot stand for the first read. After that read, any newer spread can be trusted.
The items of an owed parent are therefore no longer its durable debt, and the parent's own shard lists it.

## A returning group is compared, not owed

While a group is removed, nothing keeps its links or cells. The plain cure is to make every item owed when it returns. That cannot
run while the group is served, since it hides every item for a moment, and again after each election. So it could not repair the
clusters in which 0.3.0 has already lost links, short of removing the group again and revealing its banned items.

The backfill instead indexes each link, then reads the parent, and makes an item owed only if the two differ. It may run at any time
and any number of times. It runs during the build of a returning group, whose switch waits for it, and once after the upgrade in
every cluster that has had a second index.

Since a build now writes cells of groups that are not in force, a cancelled build keeps their ids used.

## Tokens do not keep a spread open

Keeping a parent's change unspread until the backfill has ended would make its token wait. But unspread changes are bounded, and a
full list stops bulk work, of which the backfill is part. So the token itself asks each shard about its backfill.

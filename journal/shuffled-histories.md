# Shuffled histories

## The problem

Each earlier shuffle covered one kind of group, called the rules on one row, and compared two orders with each other. So two orders that were both wrong passed, and nothing checked the notices.
The rules were about to be [redesigned](rising-cells.md), and needed a judge that would not change with them.

## What was built

`AnyOrderTest` was written before the new rules, by a model that wrote none of them.

| Choice | Why | What was not chosen |
|---|---|---|
| It writes the log of a real `Shard`, and reads through `RecordBuilder` and `DueItems` | Notices, the index of links and the list of debts are made there | `JudgedItem` copies the shard's steps, and would have missed the notices' bug, which was in `Shard` |
| An oracle judges the record after every line | Any part of a valid history is valid, so each step is a test | Comparing only the end |
| The oracle may say that either answer is right | An announcement that a 404 has passed leaves a doubt. Equality of orders still decides those | A second implementation of the rules |
| A failing history is shrunk by leaving out lines | Most came down to two to four lines | Printing the seed |

It has eight ways to hide, each with and without lookups. A second test interrupts the order by an upgrade from 0.6.0's rules, a restore, a split, an erasure or a sweep.

## What it found in the rules of 0.6.0

All 16 variants failed, in 1,000 histories each. A history counts under the first promise that it broke.

| Broken promise | Histories in 1,000 | Known before |
|---|---|---|
| The owner's notices went back | 58 to 147 in every variant | Yes |
| Served, though an expiry or a ban stood | Up to 27 | In part. A 404 that overtook the item's own banned link was not |
| Served, though a takedown stood | 9, with a lookup | [No](bugs/next-lifes-404-drops-late-takedown.md) |
| Hidden with nothing against it | Up to 10 | In part |
| The orders differed, and the oracle allowed both | Up to 36 | No. One kind was an announcement of a new life's owner that overtook an older value of that life |

## What it found in the new rules

A third test leaves the lives out, and keeps only the owner's lines in order. It was added once the new rules passed the first two, and it found most of these before a release had them.

| History | What went wrong |
|---|---|
| Without lives: a delete, an expiry, a creation, and then an *older* delete of the group's row | The item was served |
| Without lives: a banned link on a tombstone, two creations, an announcement, and an older harmless link | The item was served |
| Without lives: a row's delete on a tombstone, a creation, and the announcement of that same version | The item stayed hidden |
| A 404 of an ended life, and a copy of an announcement whose value had come | The item stayed hidden |
| A 404 under the rules of 0.6.0, the upgrade, and the expiry that the 404 had overtaken | The item was served |

The default is 500 histories for each variant. The last long run had 6,000, or 216,000 in all, and two of them failed:

- One is [an open bug](bugs/404-before-upgrade-drops-late-link.md) of rows that 0.6.0 wrote.
- In the other, a restore comes between the announcement of a new life's owner and its value, while the old life has a harmless link. The new item then owes its own link.
  It is served with that link pending, where it is hidden without the restore. The oracle allows both, and the cause was not traced.

## Wrong guesses, and what it leaves out

- The first oracle demanded that a later ban hides an item whose harmless link a sweep had dropped. A link is dropped when its parent is read, so no rule can make that independent of the order.
  Parents now change only for an id's last item, and not in a history in which that item's link is found missing.
- Before an upgrade, the owner's lines come in order, since 0.6.0 may already have lost something otherwise.
- After an upgrade, a late child's ban may hide an item that it would not have hidden in order. Release 0.6.0 kept no trace of a harmless child, so the test allows that.
  It allows the same for a link with a lookup, since a floor of that release does not say whether a value or a 404 left it.
- Corrections, counters, derived groups and connectors' events are left to other tests.

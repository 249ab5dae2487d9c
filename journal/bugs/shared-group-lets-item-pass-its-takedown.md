# shared-group-lets-item-pass-its-takedown

Status: fixed
Rank: 2

If two collections or clusters read a topic of takedowns under one `group.id`, the slower one could serve a new item before the takedown of the same transaction.

## Who found it, and how it showed

A model that wrote none of the code, by reading, and then with a real broker. A restore under another name keeps the `group.id`, so that is enough to bring it about.

## The cause

A new item [waits](item-served-before-takedown-of-its-transaction.md) until the source of its takedowns has committed its offset. Any reader's commit in that group counted.

## The fix

Only a commit that names this collection's own source counts, as it already does when a source starts.

## The test

`DebeziumRowsTest.newItemWaitsForTheSourceOfItsTakedownsWhileOtherItemsGoOn`.

## The cost

In a shared group another's commit may cover the source's own, and a new item then waits its full 5 seconds.

# atomic-hot-item-stays-pending

Status: fixed
Rank: 2

An item that atomic writes announced faster than its lookup answered was pending all the time. It remained of `hot-item-is-never-searchable`.

## Who found it, and how it showed

That bug's fixer, a model, read it in the code and then showed it on a real node. Searches did not find the item.

## The cause

`Intake` looked nothing up for an atomic write, since a value that staging refuses would undo the item's other lines.

## The fix

Such an announcement waits for its value as any other does. The write is then staged as it was sent, and the value follows in a write of its own, before the answer.
The value does not replace the announcement, since two copies of one request could then differ, and staging must know the copies of a refused write.

## The test

`LookupOrderTest.atomicAnnouncementOfAHotItemIsPaidBeforeItIsAnswered`, which fails without the fix.
On a real node, with about 2,000 announcements a minute and a lookup of 250 ms, 423 of 425 searches found the item. That was one run.

## The cost

An atomic write with an announcement waits up to 50 ms, or 2 s for a hot item, and takes a second commit. The item is pending between the two commits.

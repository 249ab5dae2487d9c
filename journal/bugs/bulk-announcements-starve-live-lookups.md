# bulk-announcements-starve-live-lookups

Status: fixed
Rank: 3

A bulk job of announcements kept the items of live announcements hidden until its own lookups were done.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Beside a backfill of 45,000 announcements, live ones took up to 24 s.

## The cause

Every announced debt went into the live list. The one resolver swept it in the order of the ids, and its first tries went ahead of
quick lookups.

## The fix

`DebtIndex` lists a debt that only bulk rows have raised as bulk, if its group has a lookup. A live announcement of a higher
version moves it to the live list. A second resolver pays the bulk list, and asks with the priority of retries. Its answers are
staged as live writes, as before, so no rule sees a difference.

## The test

`OverloadTest.announcementsOfABulkJobAreListedApartFromLiveOnes`.

## The cost

Such debts count in `owed` but not in `owed_ms`, as those of bulk derivations do. Each shard has one more resolver for each
lookup. A split lists the debts that it moves as live.

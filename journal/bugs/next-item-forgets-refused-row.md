# next-item-forgets-refused-row

Status: open
Rank: 2

If a row of PostgreSQL is a dead letter, and its id is deleted and created again over HTTP, the new item's group is absent and not pending.

## Who found it, and how it showed

`ErasureOfEverythingTest` failed in 3 of 17 runs, because five living items came to owe that group between two reads.

## The cause

It is not traced. The delete seems to end the debt, and nothing reads the row again at once. All five debts came back with one version, probably by the background audit.

## The fix

None has been tried.

## The test

`testbed/open-bugs/connectors/next-item-forgets-refused-row`, which is expected to fail.

## The cost

None yet.

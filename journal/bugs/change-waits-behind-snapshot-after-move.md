# change-waits-behind-snapshot-after-move

Status: open
Rank: 2

After a MySQL database moves, a change can wait behind the new snapshot for as long as its partition is quiet, and its item is withheld meanwhile.

## Who found it, and how it showed

`DebeziumRandomTest.indexFollowsMySql`, in one of three runs on the same product code, on busy cores. One living item was still missing after 90 s, and its source said that changes wait.

## The cause

It has not been traced. See `BehindSnapshot`.

## The fix

None has been tried.

## The test

That test, which counts this one failure as expected, and is then reported as skipped. Remove that with the fix.

## The cost

A run that meets it does not judge the rest of its faults.

# late-report-fails-restore

Status: fixed
Rank: 3

`freshet restore` could exit with 1 and ask to be run again, though the cluster had every part and the restore went on to its end.

## Who found it, and how it showed

A model, by running `EmptyTakedownsTest` on two cores after [the client's hang](client-starves-common-pool.md) was mended. It failed in 4 of 10 runs with "the cluster no longer loads under this configuration".

## The cause

While the command sends the parts, it reports its progress each second. The job moves to its next configuration once the last part is marked, and then refuses such a report.
So the command failed if a report came after that, and before it had read the answer to its last mark.

## The fix

The command passes over that refusal of a report. If the configuration has really changed during the load, the next part's mark is refused as well, and fails the command as before.
`SlowRestoreTest` holds the marks' answers back in a relay. With the fix, `EmptyTakedownsTest` passed 10 times of 10 on two cores.

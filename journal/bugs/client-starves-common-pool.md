# client-starves-common-pool

Status: fixed
Rank: 2

If every worker of Java's common pool called the Java client, as in a parallel stream, none got its answer, and each call waited for its timeout.

## Who found it, and how it showed

`EmptyTakedownsTest` failed twice, and no output was kept. It runs a restore by `supplyAsync`.
A new rule for Debezium's first reads was suspected, wrongly: the test passed 19 times of 19 on six or ten cores, and failed 4 times of 4 on two.
There the pool has one worker, and a thread dump showed it waiting for the restore's first answer. Whether the first two failures had this cause or [the next](late-report-fails-restore.md) is not known.

## The cause

The JDK completes the future of `sendAsync` on the common pool. The client waited for it on a queue, with a timeout, and the pool does not make up for such a wait.
`ChangeWriter.write` waited for room in the same way, and room comes only with answers.

## The fix

Both waits are now managed blocks, so the pool starts another worker meanwhile. Two tests in `ChangeWriterTest` fill the pool, and each timed out without its half of the fix.

| Option | Verdict |
|---|---|
| Give the test's restore a thread of its own | Not built. Users' programs would still hang |
| Call the blocking `send` on a virtual thread | Not built. It needs no pool, but it wraps the failures by which the client tells whether a request was sent |
| A managed block | Chosen. It changes nothing for a caller outside such a pool |

## What is left

The JDK adds at most 256 workers in this way, and then throws `RejectedExecutionException`, as it does for `join`. A program that blocks every worker in code of its own still holds up the answers.

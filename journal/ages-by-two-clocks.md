# Ages by two clocks

## The problem

A suspended machine's monotonic clock stands still, so all that its node knows [looks fresh when it wakes](bugs/suspended-machine-misses-marks.md).
The wall clock counts that time, but it may also be wrong, and one wrong clock must not stop a cluster or mark it for long.

## The options

Only the last was built. The others were set aside by reasoning.

| Option | Verdict |
|---|---|
| Compare the cut's time with the gateway's wall clock | A clock that is ahead would mark its node for good. It covers no source and no key |
| Read Linux's `CLOCK_BOOTTIME` | It counts a suspension that the kernel knows of, and need not count a hypervisor's pause |
| Let the loop's own clock leap | A wrong wall clock would end every deadline on its node at once |
| Stamp each proof with both clocks, and take the greater age | Every prover would have to carry two readings |
| Add the wall clock's leaps forward to a clock that only ages use | Chosen, as `AgeClock`. Provers keep their monotonic readings, which it converts |

## What else had the hole

| Use of time | Finding |
|---|---|
| API keys: the 2 s of a revocation, and the lease of five minutes | It had the hole, and is mended |
| Whether a fan-out was late | It had the hole, and is mended. The age that other shards are told stays monotonic, so that a wrong clock does not reach them |
| Proofs on their way to the leader | A sender dates them by the leader's clock as it last heard it. If that clock had stood still, they lay in its future, and the simulator showed a negative lag. They are now dropped |
| The lock on a backup in S3 | By reading, it is safe. Its holder confirms it by a conditional write before each step |
| Leases on a replica's view | By reading, they are safe. A search that loses its view starts over |
| Raft's reads, the cut and the assemblers | They hold no lease |

A sender's own leap must not date its proofs ahead at the leader. So a peer's offset is kept against the monotonic clock.

## What remains

A pause that stops both clocks cannot be seen from inside. [Guarantees](../docs/reference/guarantees.md#never-silently-stale) states that assumption.
The suspensions were simulated. No real machine was suspended.

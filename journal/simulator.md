# The simulator, and the bugs it found

## The problem

The promises fail only when two or three faults meet within milliseconds. Real processes try a few
such meetings a minute, and cannot repeat one.

## Choices

- **The Rpc logic is shared.** Only the transport is simulated, so ids, timeouts and error handling
  are the real ones, and messages really are encoded.
- **The network is worse than TCP.** It loses, repeats and reorders single messages. The real one does
  so only around a reconnect, which is rare enough to escape any test.
- **A worker's task runs in one step**, after a random delay. Real threads with a controlled schedule
  would find more races, but not replay. Power can still fail between any two disk operations.
- **Each seed draws its own shape and a third of the fault kinds.** With every kind in every run, no
  kind comes often enough to meet itself. Tiny heaps make logs, rings and caches overflow in seconds.
- **Checks use what clients saw**, not a second copy of the write rules. Every value is a function of
  its item and version, so one record can be judged alone. The one inside check is that all replicas'
  views of a sequence have the same digest.

## Bugs

Seeds are those of the build at the time.

| Symptom | Cause | Fix |
|---|---|---|
| Acknowledged writes lost in 30 of 30 `old-disk` seeds | One witness's word let a restored volume snapshot vote | Enough witnesses to meet every majority (884ca93, [disk-check.md](disk-check.md)) |
| Two adds both "applied at version 1" (3 nodes, seed 166) | The restored copy was younger than one 200 ms stamp | Stamps follow each batch of entries, and witnesses show their logs (884ca93) |
| A group without a leader for good (3 nodes, seed 1) | With both incarnations of a wiped node as voters, the group looked whole. A second disk was then lost: two of four | Such a node is listed as a learner (3de933d) |
| Simulated time stood still (6 of 40 seeds) | On a control leader with a full disk, a failed command forgot the leader, and the next heartbeat resent it at once, for ever | Keep to the leader when a request fails there (07f29bd) |
| A write unserved for over 5 s in a healed cluster (3 nodes, seed 108) | One lost publication blocked its replica's link for a 20 s timeout | Calls are asked after (5f1de56), and the timeout is shorter |
| A node stopped with a null pointer in MicroRaft (5 nodes, seed 292) | A handover's retry fired after its target had been removed | No membership change during a handover (01cb3ef) |
| No query answered, for good (5 nodes, seed 82) | Drains shrank the cut's keepers to two, of which one had just been destroyed. The epoch could never be sealed | Keepers shrink only after the control group has |
| A restarted node waited for ever (5 nodes, seed 105) | Its only witness was destroyed. That cannot be told from an old disk | Not a bug in the rule; `freshet vouch` is the way out |
| No shard ever began (6 of 900 seeds, with faults three times as frequent) | A founder whose log was damaged before the founding started afresh as if the group existed, and so refused to found it | It keeps what it knew, as a wiped founder would |
| An honest disk was called an old copy, and the control group lost its majority (3 nodes, seed 101584; 1 in 18,000) | My own fix above. A new segment recorded the position of the last *synced* entries while a later batch was on its way; that batch's segment was then deleted, and a restart found a lower position than peers had seen | The record carries the position of the last *written* entries |
| Two shards never began (25 nodes, seed 30) | A machine was destroyed between the first placement and their founding, which needs every founder | Left as a documented limit: an empty node at that address ends it. Naming another founder could race with the first founding, and give one shard two histories |

## Mistakes in the tests themselves

- As-of rows had a fresh value each, so one file could hold two values for an item. Resent, they took
  turns, and the version outran the number of writes. A file now holds one value for each item.
- Runs "failed to converge" when a drain landed after the healing, or five copies were wanted on four
  machines. The cluster was doing as told. A simulated operator now takes such requests back.
- When `old-disk` first failed, I moved it outside the window that the disk check documented, and it
  passed. That hid a lost write behind a footnote. The scenario is back as it was, and the system changed.

## The long runs

| Commit | Seeds | Failed |
|---|---|---|
| 3bf3055 | 10,000 | 0 |
| 7700ff3 | 8,000, then stopped | 1: the honest disk above |
| be786c9 | 10,000, starting with the same 8,000 | 0 |

The last run had 8,500 seeds of `random` (4,000 on 3 nodes, 500 on 4, 3,000 on 5 and 1,000 on 7), 500 of
`old-disk`, 300 each of `snapshot` and `one-down`, and 200 each of `power-cut` and `rebuild`. It took
about 11 minutes on 8 cores, and checked 15 million writes and 12 million reads. A clean run of 10,000
had just missed a real bug, so one clean run is weak proof that none is left.

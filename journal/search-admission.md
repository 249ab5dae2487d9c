# Refusing searches that cannot be answered in time

## The problem

In 0.2.0 a gateway sent every search on to the nodes. Past their capacity the nodes worked on searches whose clients had given up, and
the probes that time freshness waited in the same queue. On 96 machines, 1,000 searches a second meant 45% failed at the 5 s timeout and
a freshness p99 of 6.4 s. A search that fails on one node has already cost all the others their part, so the place to refuse is the gateway.

## The options

| Option | Why not, or why |
|---|---|
| A rate that the operator sets | Capacity depends on the kind of search, the data and the slowest machine. Any default is wrong. Not built. |
| A limit that follows the time of a whole search | That time includes the wait for a view, the network and the search's own cost, so a costly search looks like overload. Not built. |
| Each node refuses for itself | Sixteen nodes that each refuse a different tenth fail four searches in five. Not built. |
| **A limit on open searches at each gateway, which follows the wait for a query thread** | Each reply says how long its call waited. That wait is nothing but queue. Gateways need not know of each other. Built in `11800e2`. |

Searches of a rare kind go first in a gateway's line, so one page's flood does not shut out the rest. Reads by id are never refused.

## What the fleet corrected

The first version passed its tests, and then refused searches on 48 machines that were two thirds busy.

| What we saw | The wrong guess | The change |
|---|---|---|
| 1,689 of 2,000 searches a second answered, with a third of the CPU idle | Three long waits in a row mean a queue | Searches travel in batches, so one pause of one node gives a whole batch a long wait. A wait must now last 250 ms (`f44808d`). |
| With many gateways an overload took long to end | One gateway's first limit of 32 is modest | Summed over a fleet it is thousands. The cut is now deeper the longer the wait, and a limit can fall below one search. |
| Searches that timed out did not lower the limit | Every search comes back with a wait | A timeout now counts as a long wait (`feccf5e`). |

These went in together with other changes, and were not timed apart.

## Measured

48 two-core machines, 25 million items, 40,000 changes a second, `261cabf`, one run. Offered 25,000 searches a second, the cluster answered 2,432.
Freshness p99 was 1.4 s, nearly all from the first three seconds, while the limits came down. After those the worst was 0.75 s.

## What is left

Release 0.5.0 [changed much of this](no-collapse.md).

- The first seconds of a flood cost freshness, since each gateway learns for itself.
- A large import slows a few nodes, and the limit then refuses searches that a viewer might have waited for: 8,902 and 79 of 600,000 in two runs.
- The wait for a query thread does not see a busy loop thread or a busy kernel, which is where [a fleet's CPU goes](hubs.md).

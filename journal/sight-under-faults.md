# Keys, times and erasure under faults

## The problem

Children and atomic writes had been through the history checker, and two hops and derivations from several groups through the simulator.
Hidden items, bound keys and times of serving had been tested only without faults, and erasure with one kill. An independent tester, a model that wrote none of them, added the workload `sight`.

## Choices

| For | Option | Verdict |
|---|---|---|
| Keys | Look only for what must not be in a reply | A key that sees nothing would pass |
| | Each item's state follows from the number of its writer's step, and every reply must fit some step, also by what it leaves out | Chosen. All readers share one floor, so a viewer may not see an item that a moderator has seen taken down |
| The time | Ask the cluster for it | That tests the figure, and not the answers |
| | An item opens every 250 ms, so the hits tell the time | Chosen |
| Wrong clocks | An offset inside the node | It would miss any code that reads the system's clock itself |
| | libfaketime, with a file for each node | Chosen. The fault waits until the node's dated fence shows the jump |
| Erasure | Search the disks in the end | A confirmation that came too early would pass |
| | Search at each confirmation too | Chosen |

## What it found

- [A second hop was absent while the first was pending](bugs/second-hop-absent-while-first-is-pending.md), in the first run, with no fault. Only a reader of hidden items could see that state here.
- [A slow clock beside a dead node held the time, with no mark](bugs/slow-clock-holds-the-time-unmarked.md).
- In `crash-in-move`, [erasure missed the entries kept for a copy](bugs/erasure-misses-entries-kept-for-a-copy.md), and [changed a table of statistics that was in use](bugs/erasure-changes-a-table-in-use.md).

A wrong guess was that a node keeps an index which was moved off it while it was down. `LeftoverIndexTest` passed with no fix, since a node starts from the map that it had saved.

The checker was wrong twice. It searched the disk of a drained and stopped node, which has left the cluster and is outside the promise. That disk is now searched only in the end, when the node is back.

It also held a record of the feed to one step, and 11 findings in `crash-in-split` had an item of one step with the network of a later one.
The feed reads the parents after the rows, and promises only what was acknowledged before the request. Each of the two must now fit a step by itself. A search must still fit one step whole.

## Planted bugs

`SightCheckTest` plants a violation of each promise in a made-up history. These were also planted in the product, by hand:

| Bug | Findings in one run |
|---|---|
| A search with facets ignores the key's filter | 96 |
| Each gateway serves by its own clock | 105 |
| Erasure keeps the Raft log, and does not wait for a silent node | 28 |
| Erasure rewrites neither indexes nor stores | 36, all in indexes. So in a short run the search proves little about the stores, which `ErasureTest` reads by their keys |

# How reads stay monotonic

## The problem

Once any query has shown version v, no later query, from any client through any node, may show an
older one, nor match, filter or sort by one. Copies that refresh on their own break this all the time:
in the prototype run of OpenSearch, 307 of 1,082 reads of one hot item went backwards across nodes.

## Options

| Option | Why not |
|---|---|
| A token that the client carries | Binds only that client. |
| One serving replica for each shard | Copies add no query capacity, and a failover stalls reads until a lease runs out, which needs clocks. |
| A floor: any replica at or past it may answer | A replica that is ahead shows v+1, and the next query lands on one at the floor. Raising the floor before each answer puts a write on the query path. |
| **A cut: every replica answers at exactly one sequence** | Chosen. It costs one read for each batch of queries, and a few retained views. |

Two things must be exact. A generation holds rows as of exactly its end, so the fetch takes its own
snapshot and reports where that is, instead of being told. And a view is the one at the cut, not a
later one. The simulator can take away either (`FETCH_FENCE`, `EXACT_CUT`) to show its checker fail.

## One message for streaming, catching up and rebuilding

A generation is (after, through, as-of): the items changed in (after, through], as they were at as-of.
The replica keeps (oldest, newest), takes any generation with after ≤ oldest, skips rows older than
the ones it holds, and has a view only while oldest = newest. Streaming is the case through = as-of.
A backlog too large for one reply has through < as-of. A scan page has through = after, except the last.

The scan's last page is the one message that is not a fact on its own: it is true only if the earlier
pages are still there. A replica that crashed between pages would otherwise skip rows for good, and
silently. So scan pages name the replica's incarnation, which changes whenever it may have lost records.

## Departures from the first design

- **Notices travel as one number.** The first design had the assembler receive item ids and send them back
  in its fetch. But the fetch must return every item changed up to its snapshot anyway, so the ids
  add nothing. Staging still holds whole notices, for the fetch and for the public feed.
- **The staging leader picks the assembler,** and picks its own node if it can. The fetch is then a
  local call, and the assembler fails over with the Raft election, without the control group.
- **Generations are clocked by the replicas.** The next closes when two have applied the last, so under
  load they grow and their fixed cost shrinks, with nothing to tune.

## A deadlock caught on paper

The assembler first stopped closing generations when 16 were unreleased, to bound the views that pile
up while the cut cannot move. Suppose that during such an outage one replica dies and another restarts
and catches up on its own, to a later sequence. The two that live share no view, so nothing can be
released, and no new generation may close to give them one. The bound now holds only while a release
is actually in flight.

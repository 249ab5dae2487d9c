# Choosing replicas, and hedging

## The problem

A killed or frozen node may stall a query for 250 ms at most, well before the control group calls it dead. More search copies should give
more queries a second, even if clients use one gateway. And the cure must not feed an overload. Every replica gives the same answer at
the same cut, so all of this is about speed only.

These choices were reasoned out and then tested in the simulator (`ReadPathTest`); the rejected ones were not built.

## Frozen, or working hard?

The usual hedge repeats any call that is slower than some percentile. To meet 250 ms its delay must be capped near 100 ms, and then a
stream of heavy queries is run on every replica. A budget for hedges prevents that, but a frozen node needs *all* its calls hedged at
once, far beyond any sane budget.

So the two cases are told apart. After 20 ms of silence the gateway sends an empty request, which the node's loop answers without
touching the query workers. If that goes unanswered for 80 ms, the node counts as down: all its calls are repeated elsewhere, and it gets
no new ones until a probe succeeds. Calls to a node that does answer are hedged at four times [their siblings' time](query-overload.md#whom-to-put-off), from a budget of one call in twenty.
The worst case is about 20 + 80 + 20 ms and the repeated call. The test kills, cuts the power of, freezes and isolates a node under a query every 5 ms,
and holds every query to 250 ms of simulated time. On three real processes with two search copies, six clients searched through one node while another was frozen
four times and then killed. All of about 12,000 answers were whole, and the slowest query in each fault took 60 to 77 ms, against 47 ms before the first.

Reading the code again showed a flaw: on a network slower than the probe's timeout every node would look down, and every attempt would be
abandoned for a new cut. The timeout now includes the node's quickest recent call, and each new attempt waits 40 ms longer (`99c3267`). A test runs at a
300 ms round trip.

## A call and its hedge are rivals as wholes

A node merges its shards into one ranking, with one threshold and one set of statistics. If a hedge's answer for some shards were mixed with the
first call's for the others, counts would overlap, and a hit pruned under one node's scores could be missing under the other's. So either the call
is used, or everything that replaced it.

A missing view is different, and common: the cut moves once two of three replicas hold a view. The node answers for the shards that it has, names the
others, and is shunned for those for 2 ms, doubling to 256 ms while it goes on lacking them. A replica that is rebuilding thus costs a few wasted calls a second.

## Which node

Always asking the local node would leave extra copies idle behind one gateway. Always asking the fastest would send much traffic across the
network when all nodes are equally busy, for nothing. A node's price is its recent time for each open call, times the calls open now, over the
shards that it would cover; the local node's is divided by three. What is known of an unused node halves each second, so that it is tried again. In the test, a node that
pauses 15 ms at each call gets at most 50 of 1,000. One, two and three copies answered 1,190, 1,750 and 3,300 queries a second.

## One phase or two

If one node covers every shard it ranks and fetches in one call. Otherwise nodes return only keys, and the final hits are fetched in a second round, at
the same cut. With 30 nodes, one phase would read 300 records to show 10. Each node merges its own shards and the gateway merges the nodes, above 48
of them [through relays](fleet.md).

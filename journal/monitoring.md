# Monitoring and the console

## Who reports freshness

The worst failure is staleness that nobody notices, so the gauge that matters is the age of the oldest change
that search lacks. Only a shard's leader knows it. Three ways to get it to Prometheus were weighed:

| Way | Cost of one scrape of N nodes and S shards | |
|---|---|---|
| Every node reports the whole cluster, as `status` does | N × S calls: a million at full size | Rejected |
| Leaders keep gauges current on a timer | None, but an idle node works, and a stalled loop leaves the last good value standing | Rejected |
| At a scrape, a node asks the shards placed on it, and reports those that it leads | 3 × S calls | Chosen |

With the third, a shard that does not answer is counted as leaderless, so a stall shows as a number rather than as
silence. Labels are the group and the source, never the shard: `status` finds the shard.

## What looking found

The rules were loaded into a real Prometheus, and every dashboard query was run there. Then two nodes of three were
frozen. The alerts for leaderless shards, the control group and nodes went pending, as they should. But the console
was wrong twice, in ways that no test had asked about:

- Every source was "0 ms" behind, because a maximum over no shards is zero. The status now says `partial`, and the
  console and the command say what is left out.
- All three nodes were green, because only the control group marks a node as down, and it had lost its majority. Without
  a control leader, a node's state is now "unknown".

The dashboard has not been opened in Grafana itself.

## The console

It is a few hundred lines of plain modules, with no build step, since the product has to build with a JDK alone. One
function makes every element, and it takes text only as text nodes. The page's policy also forbids inline scripts and
assigning markup, so a later slip fails instead of running an item's title.

Rates come from the difference of two statuses, so the server keeps no history. The price is that the charts start
empty. JavaScript rounds integers above 2⁵³, and versions such as nanosecond times are above that, so the console reads
such numbers from their source text: a page meant to compare versions must not show two different ones as equal.

## Frozen gateways

The Java client first had only a timeout, of 40 s, because bulk rows and `wait_for` may rightly take long. A frozen
gateway then held a writer's lane for all of that, eight times the promised freshness. A shorter timeout would resend
just when the cluster is busiest. Now a request that is slow makes the client ask that node for its liveness once a second,
and leave only if that gets no answer either.

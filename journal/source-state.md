# How replies learn that they may be stale

## The problem

In 0.4.0 only `status` knew that a source was behind, by asking every source node. Replies said `lagging` only if a shard's nodes were dead.
So a takedown behind a large transaction, or one that Kafka had dropped, was missing from replies that looked sound.
Every reply must now say so, at no cost to a search, on 384 nodes, and with no agreement between clocks.

## Lag

Only the last option was built. The others were weighed by reading the code, and their figures are estimates.

| Option | What stands against it |
|---|---|
| Each gateway asks the connectors and the shards' leaders | Gateways times leaders: some 150,000 calls a round on 384 nodes |
| The control leader puts a flag into the map | A gateway that is cut off, or a frozen leader, keeps saying "current". It gives no figure for `max_lag_ms` |
| A time beside each sequence of the cut | Every search carries it, and idle shards must keep releasing |
| Proofs go up with the heartbeats, and lags come down with their replies | Figures are up to 2 s too high. Without the control group everything is marked |

A proof is a moment: "as of then, all was in". It ages by itself, so silence needs no detector. A shard's leader reads its head linearizably every 400 ms,
and has a proof once the cut is there (`CutProofs`). That costs each shard 2.5 read barriers a second, idle or not. Without the barrier, a deposed leader that
woke from a freeze would vouch for a shard that is behind. A connector has a proof only while it is running with no snapshot or sweep left.

An age cannot be sent upward, since a heartbeat may wait in a frozen node's socket. So each reply carries its sender's clock, and proofs go up in the receiver's
time, rounded against them. Coming down, an age counts from when the heartbeat left. Shards within 2 s share one figure, so a healthy reply does not grow with the shards.

In the simulator, with proofs every 400 ms, the worst node's figure for a current shard was 0.4 to 0.8 s on 3 nodes, and 0.8 to 1.2 s on 384.
I had expected that bound to hold always. But while another shard falls behind, the shared figure follows it up to 2.4 s. That marks nothing, so it stayed.

A source's 5 s and a shard's 5 s are judged apart, so an unmarked reply can lack a source's change of up to 10 s ago. Adding the two bounds would count
the proofs' own age twice, and mark healthy large clusters. A parent's fan-out is left out, because finding the oldest unspread change reads the store on the loop.

## Gaps

| Option | What stands against it |
|---|---|
| In the configuration, as a restore is | Each gap would restart every connector, be refused during a build, and end the way back |
| In metadata, which gateways poll | Polling by every node, and a restarted node is open until its first answer |
| In metadata, copied into the map by the same step of the log | Chosen |

Only the control leader believes a proof, and a reply's deltas are applied before its lags. So a node hears of a gap no later than of the progress past it.
As in a restore, search replicas refuse a gateway that has not heard of the closing. Nodes stay ready, because a load balancer would otherwise stop the writes too.

The `missed:` letter stays as a notice of where the loss is. Discarding it used to be the way out, and now changes nothing: `discard --all` must not lift a closing by accident.
In a restore, a topic with no saved offset whose oldest event is not its first counts as a gap, since the former cluster may have read what is gone.

## Offsets

A source's offsets were one value, which passed 256 KiB at about 1,000 partitions. Compression would only have moved the limit.
They are now parts of 32 partitions, each true by itself, so nodes can later share a source's partitions. The first save comes before any event is staged.

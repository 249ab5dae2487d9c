# starved-node-delays-connectors

Status: open
Rank: 3

When the node that ran a connector was left a ninth of a core, the connector's changes took up to 31 s to become searchable. None was lost.

## Who found it, and how it showed

`freshet faults --fault starved-node --seed 6602 --rate 1000`, on four cores of an overloaded machine. Nodes had lost leaderships there even before the fault.
The node was declared down within about 3 s, and PostgreSQL's connector started on another at once. Its changes still came only about when the starved node's own connector gave up, 23 s later.
In another run, Kafka's events took 7.5 s. The starved node was named as slow only after 110 and 117 s, since it sends no heartbeats, and only a live node gets that warning.

## The cause

It is not traced. A successor does not wait for the slot, since `Slots.release` ends its holder's connection. Whether the starved node can take the slot back was not checked. The overloaded machine may also be the cause: one shard changed its leader three times meanwhile. Repeat it on quiet cores first.

## The test

The fault `starved-node`, which fails.

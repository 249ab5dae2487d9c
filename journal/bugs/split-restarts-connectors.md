# split-restarts-connectors

Status: fixed
Rank: 3

Each split of a shard stopped and started every connector, so on busy cores a PostgreSQL commit took 8.2 s to be served.

## Who found it, and how it showed

`faults --fault split --wide --workload corrections --seed 41`, on 807deeac, with 11 nodes on 8 cores of a busy machine. 99 changes were late, all from PostgreSQL. The first was committed
within a second of the first new shard's start. Kafka's worst change, 4.9 s, came at the same moment, and no group that is written over HTTP took more than 3.2 s. No value was wrong or lost.

## The cause

A node made a new deployment of its sources whenever the number of shards changed, as for a new configuration. The connector then recorded its place, closed, checked the catalog, took its slot again and
read on. The logs show a restart at a split, but not how the 8 s were shared among those steps. It also began a large transaction, a snapshot's page or a sweep anew.

## The fix

A deployment hands its connectors on to the next if only the shards have changed. A source asks for the number of shards when it needs it, and `RowDebts` adds resolvers for a new shard.
Lookups and derivations still start again, which takes no connection to a log.

## The test

`PostgresItemsTest.connectorReadsOnThroughASplitAndPaysTheNewShardsDebts`

## The cost

None known.

## A wrong guess

That the two fixes of the connector just before had slowed it. Neither acts on a source with one table whose group is not required.

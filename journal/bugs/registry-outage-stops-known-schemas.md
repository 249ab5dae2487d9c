# registry-outage-stops-known-schemas

Status: open
Rank: 3

A change of configuration forgets the known schemas, so the source then stops while the registry is down. Replies say so.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It added a field to another group during an outage, and then sent a takedown.

## The cause

The cache belongs to `SchemaRegistry`, which each new `KafkaSource` makes anew.

## The fix

None has been tried. Keep the cache while the source's `schema_registry` is unchanged.

## The test

`testbed/open-bugs/connectors/registry-outage-stops-known-schemas`, which is expected to fail.

## The cost

None yet.

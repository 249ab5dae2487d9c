# registry-outage-stops-known-schemas

Status: fixed
Rank: 3

A change of configuration forgets the known schemas, so the source then stops while the registry is down. Replies say so.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It added a field to another group during an outage, and then sent a takedown.

## The cause

The cache belongs to `SchemaRegistry`, which each new `KafkaSource` makes anew.

## The fix

A source hands its schemas to the next one of its name on the same node, if the registry's URL is the same. A reader that waits for a schema now stays at its event, while `TopicScout` hides the items of the takedowns and deletes behind it.

## The test

`UnreadEventsTest.knownSchemasOutlastAChangeOfConfiguration` and `takedownOfAKnownSchemaDoesNotWaitBehindAnUnknownOne`.

## The cost

Edits behind an unknown schema still wait, and replies say so. A node that starts during the outage knows no schema. A registry that was emptied and reuses its ids now needs a restart of the nodes.

# forwarded-key-header-takes-down-other-item

Status: fixed
Rank: 2

Under a forwarded header, the text key `8` was read as the Avro number 28.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

A key that fitted its header's schema was believed, though the value showed the headers to be another record's.

## The fix

The bytes cannot decide this, since a job may rewrite the value and pass the key on. So such a key names no item, and its dead letter gives the remedy: `keys: text` or `keys: schema`, a new setting that needs `upgrade finish`.

A tombstone has no value that could show its headers to be forwarded. It goes by the events that its reader has seen since it started, and otherwise believes its header, which is all that a sound producer sends. The tester's script is right with `keys: text` added.

## The test

`SchemaRegistryTest.keyThatReadsAsTextAndByAnothersHeaderNamesNoItem` and `statedEncodingOfKeysHoldsUnderAnothersHeaders`.

## The cost

None.

# registry-without-subject-listing-stops-source

Status: fixed
Rank: 2

A registry that refuses to list subjects stopped a source at a key of eight bytes.

## Who found it, and how it showed

A tester of the fixes for encodings, a model that wrote none of them. The registry was a stand-in.

## The cause

The refusal counted as an outage.

## The fix

If the registry still answers for schemas, it counts as one that lists nothing.

## The test

`SchemaRegistryTest.registryThatRefusesToListSubjectsStopsNothing`.

## The cost

With such a registry, an Avro number of that length is a dead letter until a key of another length has come.

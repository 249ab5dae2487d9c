# forwarded-schema-header-loses-json-takedown

Status: fixed
Rank: 2

A JSON takedown was refused for the schema headers that a stream job had passed on.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

A header's id was put before the bytes whatever they were.

## The fix

A value that is a whole JSON object is read as that. Its key is read bare if there is no registry, or if it does not fit its header's schema.

## The test

`SchemaRegistryTest.jsonEventIsReadThoughItCarriesAnotherRecordsHeaders`.

## The cost

One more copy of each framed value, and a second parse of those under a JSON Schema.

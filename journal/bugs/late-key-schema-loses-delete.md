# late-key-schema-loses-delete

Status: fixed
Rank: 2

A tombstone was set aside if the registry was two seconds late with its key's schema.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Only a value's unknown schema was waited for.

## The fix

A young event that needs its key waits for that schema too.

## The test

`SchemaRegistryTest.tombstoneWaitsForItsKeysSchema`.

## The cost

A tombstone with a plain binary key holds its source for up to ten seconds before it becomes a dead letter.

# avro-field-named-payload-is-refused

Status: fixed
Rank: 3

Every Avro event was a dead letter if its fields were in a record named `payload`.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The path was found in the wrapping that the translation had added.

## The fix

In a translated event, a path that names one of its own fields means that field. Paths that were written for Connect's JSON still work.

## The test

`SchemaRegistryTest.recordOfFieldsMayBeNamedPayload`.

## The cost

None.

# avro-times-misread-in-unions

Status: fixed
Rank: 2

Avro's dates and times lost their types inside a union of several branches, or a map.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The translated schema did not reach there, nor into a record that holds itself, nor to a list's item that a path names.

## The fix

The translation adds the types of that one event's times to its schema. Writing them as text was set aside: a version or a life in a union would have changed its unit in the middle of an upgrade. A group that 0.5.0 has read keeps the bare count for both.

## The test

`SchemaRegistryTest.timeKeepsItsTypeWhereverItLies`.

## The cost

Such an event's schema is written anew. If its maps' keys vary, it is also parsed anew.

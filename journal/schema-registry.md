# Avro and Protobuf become Connect's JSON

## The problem

The Kafka source read only JSON, and most Debezium installations write Avro. The reader of events holds
everything that was learnt about Debezium: placeholders, made-up old rows, log positions, defaults. Letters,
truncations, sweeps and `sources check` each read an event's bytes again.

## Options

| Option | Verdict |
|---|---|
| Decode to Avro's and Protobuf's own objects, with a reader for each | Not built. Every rule about Debezium would exist three times. |
| Confluent's converters, to Connect's `Struct` | They are not in Maven Central. |
| Translate each record, where it leaves the consumer, into the JSON that Connect's own converter writes | Chosen. One reader and one table of conversions remain, and a dead letter is readable and replays without the registry. |

The price is that a payload is written as JSON and parsed again, and that its schema's text is copied with it.
Translating a row of 22 columns took 10 µs for Avro and 14 µs for Protobuf, on a machine so busy that reading a JSON event with a known schema took 32 µs.

## Decisions

- **Only the writer's schema is used.** Fields are found by name afterwards, so no reader's schema and no resolution is needed.
- **A registry that fails stops the reader,** as a broker that fails does, and the reader starts again from its staged offsets. No new state was needed.
- **Only the registry's own "no such schema" makes a dead letter** (error codes 40401 to 40403). A bare 404 comes from a wrong URL or a proxy, and would have turned a whole topic into letters.
  Waiting for ever on an unknown id would let one garbled record stop the source. A replica may lag, so a record under ten seconds old waits.
- **`.proto` text is parsed with Wire,** since protobuf-java has no parser and not every registry offers `format=serialized`. Wire, Kotlin's library, Google's common types and Avro add 6.6 MB, all under Apache 2.0.
- **Avro is copied from its decoder, not through `GenericDatumReader`,** so that a length in a damaged record is checked before anything is allocated.

## What the real converters showed

Confluent's converters 8.1.0 were built from their source and run once in Kafka Connect with Debezium 3.7.1. Their records are the test's data. No real registry could be installed, so its API was checked against its source, and the tests use a stand-in.

- The Protobuf converter drops the names of Debezium's types. A `jsonb` list would have become one keyword, and so have missed a takedown. Its strings are now marked as unnamed, and read as those without a schema.
- It sends an empty list and a null list as the same bytes, and Debezium sends null for a large array that did not change. An empty list is therefore read as null, which the existing check then judges.
- By default it sends NULL as 0 or "", and both converters send a column's default for NULL. `sources check` names the settings.

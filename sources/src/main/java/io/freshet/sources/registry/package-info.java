/**
 * Avro, Protobuf and JSON in the framing of a schema registry.
 *
 * <p>Each key and value is translated into the JSON that Kafka Connect writes, with its schema. So
 * one reader and one table of conversions serve every encoding, and a dead letter can be read, and
 * replayed without the registry. A record is always read by the schema that it was written with,
 * and fields are then found by name, which is all that an evolving schema needs.
 */
package io.freshet.sources.registry;

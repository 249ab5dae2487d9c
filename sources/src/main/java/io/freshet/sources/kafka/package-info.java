/**
 * The Kafka connector: JSON events with values, events that only announce a version, and Debezium's
 * envelope.
 *
 * <p>An offset says only how far the connector has read. Every version comes from the event, so
 * partitions, rebalances and replays may reorder or repeat events freely. Offsets are committed to
 * the consumer group, and only past what staging has acknowledged. One thread reads, and another
 * stages.
 */
package io.freshet.sources.kafka;

/**
 * The Kafka connector: JSON events with values, events that only announce a version, and Debezium's
 * envelope.
 *
 * <p>Every version comes from the event, so partitions and replays may reorder or repeat values
 * freely. An event's place orders it only against deletes, creations and holds. Reading goes on
 * from offsets that this cluster has staged, and from no others. One thread reads, and others
 * stage.
 */
package io.freshet.sources.kafka;

/**
 * The Kafka connector: JSON events with values, events that only announce a version, and Debezium's
 * envelope.
 *
 * <p>Every version comes from the event, so partitions and replays may reorder or repeat values
 * freely. An event's place orders it only against deletes, creations and holds. Reading goes on
 * from offsets that this cluster has staged, and from no others. One thread reads, and others
 * stage.
 *
 * <p>This package starts the parts. Each of them uses only those before it: {@code position},
 * {@code client}, {@code decode}, {@code connect}, {@code settings}, {@code scan}, {@code
 * snapshot}, {@code rows}, {@code sweep}, {@code watch}, {@code proof}, {@code read}. Begin with
 * {@code read.TopicReader}.
 */
package io.freshet.sources.kafka;

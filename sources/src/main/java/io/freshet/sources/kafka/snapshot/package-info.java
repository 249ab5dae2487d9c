/**
 * Finds where Debezium's snapshots begin and end, and when its database's log has started again.
 */
package io.freshet.sources.kafka.snapshot;

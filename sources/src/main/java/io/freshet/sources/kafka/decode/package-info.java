/**
 * Turns one record into a change, or into the reason why it has none. It reads JSON, Debezium's
 * envelope, and events with a schema.
 */
package io.freshet.sources.kafka.decode;

/** Asks Kafka Connect about the Debezium connectors that fill a source's topics. */
package io.freshet.sources.kafka.connect;

/** Checks the brokers, Kafka Connect and the database for faults that no event shows. */
package io.freshet.sources.kafka.watch;

/** Kafka's clients, and what the brokers say of topics, their leaders and their ends. */
package io.freshet.sources.kafka.client;

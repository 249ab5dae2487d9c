/**
 * The stream: one consumer's loop from a poll to the checkpoint, and the partitions that it lends
 * to other nodes.
 */
package io.freshet.sources.kafka.read;

/** Reads a source's topics beside its stream, without staging anything. */
package io.freshet.sources.kafka.scan;

/** A source's entry in the configuration, read and checked. */
package io.freshet.sources.kafka.settings;

/** A replication slot's stream, and the messages of {@code pgoutput}. */
package io.freshet.sources.postgres.wire;

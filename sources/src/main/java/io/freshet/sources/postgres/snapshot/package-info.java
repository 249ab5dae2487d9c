/** Copies the tables beside the stream, and then sweeps away what earlier epochs left. */
package io.freshet.sources.postgres.snapshot;

/**
 * The PostgreSQL connector, on logical replication with {@code pgoutput}.
 *
 * <p>A change's version is (epoch, its transaction's commit position, its ordinal there), so
 * versions follow commit order. An epoch is one snapshot and the log that follows it.
 *
 * <p>The snapshot runs beside the stream, in short queries. Its rows all get the version of the
 * epoch's start, and are written only once the stream has passed the moment at which they were
 * read. By then a row that changed since the start has a higher version in staging, so a snapshot
 * row is either exactly as it was at the start, or loses.
 *
 * <p>Only a DELETE in the log deletes. A row that is merely found to be gone is withdrawn.
 *
 * <p>No buffer depends on the size of a row, a table or a transaction: the log is read piece by
 * piece, a query's result is bounded in bytes, and what waits for a commit goes to files.
 *
 * <p>One thread reads the log, one takes the snapshot, one looks past large transactions, and
 * virtual threads keep watch and read single rows again. Each has its own connection.
 *
 * <p>This package starts the parts. Each of them uses only those before it: {@code catalog}, {@code
 * spelling}, {@code wire}, {@code slot}, {@code query}, {@code session}, {@code refetch}, {@code
 * log}, {@code snapshot}, {@code audit}. Begin with {@code log.LogReader}.
 */
package io.freshet.sources.postgres;

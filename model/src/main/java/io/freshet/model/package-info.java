/**
 * The words that every other module uses: items, versions, rows, changes and configuration.
 *
 * <p>Every type here is immutable and may be shared between threads, except the builders, readers
 * and writers. A <em>sequence</em> is a plain {@code long}: the count of changes that a shard has
 * applied, the same on each of its replicas.
 */
package io.freshet.model;

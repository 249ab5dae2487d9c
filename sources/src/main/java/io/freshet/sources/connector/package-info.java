/**
 * The small interface for a new kind of source, and the driver that keeps the promises for it.
 *
 * <p>A {@link io.freshet.sources.connector.Connector} only reads its system. The {@link
 * io.freshet.sources.connector.Driver} stages what it reads, and owns the checkpoint, the dead
 * letters, the gaps, the reloads and the proof of freshness. See docs/tasks/connectors.md.
 */
package io.freshet.sources.connector;

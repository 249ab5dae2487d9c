/**
 * Epochs and their slots: how far the log has been staged, and whether it is still the same log.
 */
package io.freshet.sources.postgres.slot;

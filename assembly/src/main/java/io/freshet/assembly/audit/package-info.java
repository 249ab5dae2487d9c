/**
 * Compares search replicas with staging while writes go on, and rebuilds those that differ.
 *
 * <p>A shard's auditor is the first live node among its search replicas. It compares a page at a
 * time, for whoever asks and slowly on its own. An item counts only where staging's page and the
 * replica's view must reflect the same change of it, so a write in flight raises no alarm. A
 * replica is dropped only while every other live one, and at least one, is up to date.
 *
 * <p>State is on the loop, and records are built and hashed on a worker.
 */
package io.freshet.assembly.audit;

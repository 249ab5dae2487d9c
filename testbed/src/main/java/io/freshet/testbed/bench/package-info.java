/**
 * {@code freshet bench}: sets up a cluster, drives the workload, and reports.
 *
 * <p>A run that fails a check gives no headline figures. The main thread sets up and waits, while
 * {@code load} does the sending.
 */
package io.freshet.testbed.bench;

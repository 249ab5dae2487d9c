/**
 * Runs nodes: one in this process, or a cluster of processes on this machine. A local cluster
 * listens on loopback only, and keeps all its state in one folder.
 *
 * <p>Calls block, and any thread may call a running cluster.
 */
package io.freshet.cli.cluster;

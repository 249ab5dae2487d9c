/**
 * Runs nodes: one in this process, or a cluster of processes on this machine. A local cluster
 * listens on loopback only, and keeps all its state in one folder.
 */
package io.freshet.cli.cluster;

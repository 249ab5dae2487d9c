/** {@code freshet bench}: sets up a cluster, drives the workload, and reports. */
package io.freshet.testbed.bench;

/**
 * Drives the workload against a cluster, times it and checks its answers.
 *
 * <p>Load is open-loop: a change is timed from when it was due, however late it was sent. Each
 * request blocks a virtual thread of its own, and the classes that they share are thread-safe.
 */
package io.freshet.testbed.load;

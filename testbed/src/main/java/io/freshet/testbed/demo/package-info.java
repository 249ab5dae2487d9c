/**
 * {@code freshet demo}: a local cluster with Quillmarket's data and live traffic.
 *
 * <p>It listens on loopback only. The main thread waits while the traffic runs.
 */
package io.freshet.testbed.demo;

/**
 * The systems around a cluster, for tests, benchmarks and the demo: real PostgreSQL and Kafka
 * servers as child processes, and stand-ins for a user's moderation and embedding services.
 * Everything listens on loopback only.
 */
package io.freshet.testbed.sources;

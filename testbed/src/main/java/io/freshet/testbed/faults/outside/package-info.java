/**
 * The systems that a cluster under test reads from: a real database and broker, and stand-ins for a
 * lookup API and an embedding model. Any thread may call them.
 */
package io.freshet.testbed.faults.outside;

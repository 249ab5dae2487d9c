/**
 * The users of a cluster under test. They use only its public ways in, record everything with the
 * times at which it began and ended, and leave judging to others. Each request has a virtual
 * thread.
 */
package io.freshet.testbed.faults.clients;

/**
 * Runs the local nodes of a trial, and causes its faults. A fault that did not take place fails the
 * trial. One thread strikes, while the clients go on.
 */
package io.freshet.testbed.faults.strike;

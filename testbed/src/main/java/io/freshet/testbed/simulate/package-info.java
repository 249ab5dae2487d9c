/**
 * The seeded simulator: real nodes in a simulated world, under clients and faults, with a checker
 * for each promise.
 *
 * <p>A {@link io.freshet.testbed.simulate.Trial} names everything that decides a run, so a failure
 * replays exactly. A run uses one thread, and runs share nothing.
 */
package io.freshet.testbed.simulate;

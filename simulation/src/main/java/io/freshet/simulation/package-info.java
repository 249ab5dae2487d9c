/**
 * A seeded stand-in for everything in {@link io.freshet.runtime}, for any number of nodes.
 *
 * <p>A {@link io.freshet.simulation.World} runs every node's loop and workers on the calling
 * thread, one task at a time, in simulated time. The same seed and the same calls give the same
 * run. Nothing here is thread-safe, but separate worlds share nothing.
 */
package io.freshet.simulation;

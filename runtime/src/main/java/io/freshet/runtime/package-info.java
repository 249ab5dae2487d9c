/**
 * Everything that a node takes from the outside world: time, randomness, threads, network and disk.
 *
 * <p>A node has one {@link io.freshet.runtime.Loop}. Consensus, staging, assembly and control run
 * on it without locks. Work that blocks or takes long goes to {@link io.freshet.runtime.Workers}.
 * Code that uses nothing else of the world runs unchanged under the seeded simulator.
 */
package io.freshet.runtime;

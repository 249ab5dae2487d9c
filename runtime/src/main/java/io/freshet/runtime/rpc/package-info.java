/**
 * Calls between nodes, written once over a {@link io.freshet.runtime.rpc.Transport} that the real
 * and the simulated network both implement.
 *
 * <p>Every call ends exactly once: with its reply, at its timeout, or when its connection breaks.
 * All state lives on the node's loop.
 */
package io.freshet.runtime.rpc;

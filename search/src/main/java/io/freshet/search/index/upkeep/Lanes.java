package io.freshet.search.index.upkeep;

import java.util.concurrent.Executor;

/**
 * A node's background threads. Each kind of work has its own, so that a long merge holds up neither
 * the drains nor the logs that free the heap.
 *
 * @param files writes record logs, and removes what is no longer needed
 * @param drains is a {@link PoliteThread}, like {@code merges} and {@code checkpoints}, and so gets
 *     little of a busy machine
 * @param urgent takes the drains and merges that cannot wait for spare time
 */
public record Lanes(
    Executor files, Executor drains, Executor merges, Executor checkpoints, Executor urgent) {}

/**
 * How a node divides its memory. {@link io.freshet.runtime.memory.HeapShare} gives each cache and
 * queue its part, and {@link io.freshet.runtime.memory.MemoryBudget} lends the clients' parts to
 * their requests. Any thread may call.
 */
@NullMarked
package io.freshet.runtime.memory;

import org.jspecify.annotations.NullMarked;

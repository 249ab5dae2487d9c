/**
 * Takes a node from cold to ready. Until the JVM has compiled Freshet's code, a change or a search
 * costs several times as much, and traffic that a node later serves with ease would overload it.
 */
@NullMarked
package io.freshet.server.warm;

import org.jspecify.annotations.NullMarked;

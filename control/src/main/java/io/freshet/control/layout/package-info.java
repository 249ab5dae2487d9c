/**
 * The control group's decisions as a value, and the pure functions that make the next ones.
 *
 * <p>Nothing here has a clock, a thread or randomness: the same layout and observations always give
 * the same delta.
 */
package io.freshet.control.layout;

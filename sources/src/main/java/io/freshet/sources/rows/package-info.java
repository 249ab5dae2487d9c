/**
 * Checks that a table's change events describe one row for each item, and tell all of it. Each
 * check goes by evidence that is at hand without a login to the database: the events themselves,
 * and what staging holds.
 *
 * <p>A check never guesses a value. It withholds an item, keeps an event as a dead letter, or opens
 * a gap, and always names the remedy. The thread that reads a source's events runs them, unless a
 * class says otherwise.
 */
package io.freshet.sources.rows;

/**
 * Who wins: the outcome of each write, and how a parent's value reaches an item, as pure functions
 * of rows and changes. Changes and their outcomes are encoded here too.
 *
 * <p>Every replica runs these on the same input and gets the same row. They keep no state between
 * calls, so any thread may use them.
 */
package io.freshet.staging.rules;

/**
 * Judges a history. {@link io.freshet.testbed.faults.check.Checker} is a pure function, and shares
 * no rule with the code that it judges. It runs on one thread, after the last request has ended.
 */
package io.freshet.testbed.faults.check;

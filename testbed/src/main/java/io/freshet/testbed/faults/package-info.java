/**
 * Checks the promises from outside, on real processes. Clients that use only HTTP record all that
 * they send and get back ({@link io.freshet.testbed.faults.Recorder}) while faults strike ({@link
 * io.freshet.testbed.faults.Nemesis}). A pure function then judges that history ({@link
 * io.freshet.testbed.faults.Checker}). It shares no rule with the code that it judges.
 *
 * <p>All clients live in one process, so one monotonic clock orders their requests. Each request
 * has a virtual thread; the checker runs on one thread, after the last of them.
 */
package io.freshet.testbed.faults;

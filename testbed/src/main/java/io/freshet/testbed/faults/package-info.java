/**
 * Checks the promises from outside, on real processes. In a trial, {@code clients} record all that
 * they send and get back as a {@code history}, while {@code strike} causes faults. Then {@code
 * check} judges that history.
 *
 * <p>All clients live in one process, so one monotonic clock orders their requests.
 */
package io.freshet.testbed.faults;

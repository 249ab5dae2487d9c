/**
 * What every connector shares: the way from its events to staging, and its dead letters.
 *
 * <p>A connector reads events, hands them to a {@link io.freshet.sources.stream.Sink}, and moves
 * its checkpoint only once a flush has ended. By then each event is either in staging, or kept as a
 * dead letter with the value that it should have replaced withheld.
 */
package io.freshet.sources.stream;

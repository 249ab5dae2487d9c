package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * Where a delete, or a row that was read beside the stream, stands among all that its connector has
 * sent. Unlike the row's own time, this orders it against another table's delete.
 *
 * @param connector a hash of the connector's name. Another one may read another log
 * @param millis Kafka Connect's time; 0 if it is not known
 * @param position how far the stream had come
 */
public record Sent(long connector, long millis, long position) {
  public static final Sent UNKNOWN = new Sent(0, 0, 0);

  /** A log may start again, and a copy is sent late. So neither time nor position may disagree. */
  public boolean isAtOrBefore(Sent other) {
    return millis != 0
        && position != 0
        && connector == other.connector
        && millis <= other.millis
        && position <= other.position;
  }

  /** The form in which it is stored and saved; null if nothing is known. */
  public @Nullable Version asList() {
    return equals(UNKNOWN) ? null : Version.of(connector, millis, position);
  }

  public static Sent of(@Nullable Version list) {
    return list == null ? UNKNOWN : new Sent(list.part(0), list.part(1), list.part(2));
  }
}

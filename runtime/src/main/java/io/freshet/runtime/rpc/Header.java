package io.freshet.runtime.rpc;

/**
 * What a transport carries beside a message.
 *
 * @param call pairs a reply with its request; 0 in a signal
 * @param name the method's or the signal's
 */
public record Header(Kind kind, long call, String name) {
  /** What the message is. A failure's body is a {@link com.google.protobuf.StringValue}. */
  public enum Kind {
    REQUEST,
    REPLY,
    FAILURE,
    SIGNAL,
    /** Asks whether a request is still being worked on. Only "no" is answered, as a failure. */
    REMINDER,
    /** Says that nobody waits for a request's reply any more. */
    CANCELLATION
  }

  /** The sender's {@link io.freshet.runtime.Rpc#recovery} follows the name, unless it is 0. */
  private static final char BEFORE_RECOVERY = '@';

  Header withRecovery(long number) {
    return number == 0 ? this : new Header(kind, call, name + BEFORE_RECOVERY + number);
  }

  long recovery() {
    int at = name.indexOf(BEFORE_RECOVERY);
    return at < 0 ? 0 : Long.parseLong(name, at + 1, name.length(), 10);
  }

  Header withoutRecovery() {
    return new Header(kind, call, name.substring(0, name.indexOf(BEFORE_RECOVERY)));
  }
}

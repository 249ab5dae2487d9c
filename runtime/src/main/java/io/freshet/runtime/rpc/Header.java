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
}

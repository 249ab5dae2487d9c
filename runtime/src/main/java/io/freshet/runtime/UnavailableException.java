package io.freshet.runtime;

/** Something could not be done now, and may work later. A write may or may not have landed. */
public class UnavailableException extends RuntimeException {
  public UnavailableException(String message) {
    // Expected in numbers during a fault, so it carries no stack trace.
    super(message, null, false, false);
  }
}

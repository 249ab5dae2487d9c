package io.freshet.runtime;

/** The work was refused because there is no room for it now. Nothing of it was done. */
public final class OverloadedException extends UnavailableException {
  public OverloadedException(String message) {
    super(message);
  }
}

package io.freshet.model;

import java.util.Locale;

/** What became of a change. The order is part of the wire format. */
public enum Outcome {
  APPLIED,
  DUPLICATE,
  SUPERSEDED,
  CONFLICT,
  DELETED,
  INVALID,
  /** Refused for now, and not applied. */
  THROTTLED,
  /** No answer came, so the change may or may not have been applied. */
  UNAVAILABLE;

  /** Whether the sender should send the change again. */
  public boolean asksForResend() {
    return this == THROTTLED || this == UNAVAILABLE;
  }

  public boolean isFailure() {
    return this == CONFLICT || this == INVALID || asksForResend();
  }

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.freshet.testbed.simulate;

import org.jspecify.annotations.Nullable;

/** A check that did not hold. */
public final class Violation extends RuntimeException {
  private final Check check;

  Violation(Check check, String message, @Nullable Throwable cause) {
    super(Trial.label(check) + ": " + message, cause);
    this.check = check;
  }

  public Check check() {
    return check;
  }
}

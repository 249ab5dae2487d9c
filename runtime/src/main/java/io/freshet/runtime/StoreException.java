package io.freshet.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A store has failed a call. The store remembers that, and its owner replaces it, so other callers
 * need only give up what they were doing.
 */
public final class StoreException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  private final boolean damage;

  public StoreException(String message, IOException cause, boolean damage) {
    super(message, cause);
    this.damage = damage;
  }

  /** Whether the store's files are wrong, so that opening it again cannot help. */
  public boolean isDamage() {
    return damage;
  }
}

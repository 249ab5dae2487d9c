package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * A place in the order of a group's writes to one id: first by life, and within a life by version.
 *
 * @param life null if it is not known. It is then taken to be that of whatever it is compared with
 */
public record LifeVersion(@Nullable Life life, Version version) {
  /** Whether this is the later. Everything is later than nothing. */
  public boolean isAfter(@Nullable LifeVersion other) {
    if (other == null) {
      return true;
    }
    return (life == null || isOfOneLifeWith(other))
        ? version.isAfter(other.version)
        : life.isAfter(other.life);
  }

  /** Whether the two versions count in the same life, as far as is known. */
  public boolean isOfOneLifeWith(LifeVersion other) {
    return life == null || other.life == null || life.equals(other.life);
  }

  @Override
  public String toString() {
    return life == null ? version.toString() : version + " of life " + life.start();
  }
}

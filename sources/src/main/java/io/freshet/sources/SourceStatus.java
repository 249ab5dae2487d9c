package io.freshet.sources;

import org.jspecify.annotations.Nullable;

/**
 * How one connector, lookup or derivation is doing.
 *
 * @param name a source's name, or for a lookup or a derivation its group's
 * @param kind {@code postgres}, {@code kafka}, {@code lookup} or {@code derive}
 * @param state {@code starting}, {@code snapshot}, {@code running}, {@code behind}, {@code
 *     retrying}, {@code paused} or {@code unreachable}
 * @param detail what it is waiting for or what went wrong, and what to do; empty if all is well
 * @param changes how many changes staging has acknowledged since it started on its node
 * @param deadLetters null while they cannot be counted
 */
public record SourceStatus(
    String name,
    String kind,
    String node,
    String state,
    String detail,
    long changes,
    @Nullable Long deadLetters) {
  /** Whether its changes flow, and staging has all but those of the last seconds. */
  public static boolean isCurrent(SourceStatus source) {
    return source.state().equals("running");
  }
}

package io.freshet.sources;

import io.freshet.model.SourceState;
import java.time.Instant;
import java.util.List;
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
 * @param lagMs staging holds all of a connector's changes that are older; null if that is not known
 * @param problems what needs an operator although its changes flow
 * @param notes what an operator should know, though the cluster counts as healthy
 */
public record SourceStatus(
    String name,
    String kind,
    String node,
    String state,
    String detail,
    long changes,
    @Nullable Long deadLetters,
    @Nullable Long lagMs,
    List<OpenGap> gaps,
    List<String> problems,
    List<String> notes) {

  /**
   * @param closes whether viewers are refused because of it
   */
  public record OpenGap(String group, String reason, Instant since, boolean closes) {}

  /** As its node reports it. */
  public SourceStatus(
      String name,
      String kind,
      String node,
      String state,
      String detail,
      long changes,
      @Nullable Long deadLetters) {
    this(
        name,
        kind,
        node,
        state,
        detail,
        changes,
        deadLetters,
        null,
        List.of(),
        List.of(),
        List.of());
  }

  SourceStatus withRemarks(List<String> found, List<String> noted) {
    return new SourceStatus(
        name, kind, node, state, detail, changes, deadLetters, lagMs, gaps, found, noted);
  }

  /** With what replies say of it. It is running only if they know it to be current. */
  public SourceStatus with(SourceState known, @Nullable Long lagMillis, List<OpenGap> open) {
    if (known == SourceState.CURRENT || !isCurrent(this)) {
      String said = isCurrent(this) && !open.isEmpty() ? open.getFirst().reason() : detail;
      return new SourceStatus(
          name, kind, node, state, said, changes, deadLetters, lagMillis, open, problems, notes);
    }
    String why =
        open.isEmpty()
            ? "this node has no recent proof that it is current"
            : open.getFirst().reason();
    return new SourceStatus(
        name,
        kind,
        node,
        known == SourceState.GAP ? "paused" : "behind",
        why,
        changes,
        deadLetters,
        lagMillis,
        open,
        problems,
        notes);
  }

  /** Whether its changes flow, and staging has all but those of the last seconds. */
  public static boolean isCurrent(SourceStatus source) {
    return source.state().equals("running");
  }
}

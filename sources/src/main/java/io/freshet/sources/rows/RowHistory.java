package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.sources.rows.SecondRows.Suspect;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a source's topics once more, to see whether an id's first row still lived when a second
 * came. Whatever the topics leave open counts as no.
 */
public final class RowHistory {
  /** A source's topics, read apart from its stream. */
  public interface Topics {
    /** Visits each event but the tombstones, in the order of each partition. */
    void read(Visitor visitor) throws InterruptedException;

    /** Those whose events retention has dropped, in a topic that compaction does not touch. */
    Set<Change.Place> droppedAmong(List<Change.Place> places);
  }

  public interface Visitor {
    /**
     * @param key the columns of the record's key, as {@link RowFacts#key} spells them
     */
    void visit(Reading reading, String key, boolean truncates);
  }

  private final List<Suspect> suspects;
  private final Map<Target, Suspect> byTarget = new HashMap<>();
  private final Map<String, List<Suspect>> byFirstKey = new HashMap<>();
  private final Set<Suspect> found = new HashSet<>();
  private final Set<Suspect> cleared = new HashSet<>();

  /** Those between whose two events lies a delete that names no id. */
  private final Set<Suspect> afterNamelessDelete = new HashSet<>();

  private RowHistory(List<Suspect> suspects) {
    this.suspects = suspects;
    suspects.forEach(suspect -> byTarget.put(suspect.target, suspect));
  }

  static List<Suspect> provenAmong(List<Suspect> suspects, Topics topics)
      throws InterruptedException {
    RowHistory history = new RowHistory(suspects);
    topics.read(history::note);
    Set<Change.Place> dropped =
        topics.droppedAmong(suspects.stream().map(each -> each.first).toList());
    return suspects.stream()
        .filter(each -> !history.cleared.contains(each))
        .filter(each ->
            history.found.contains(each)
                || (dropped.contains(each.first)
                    && each.second.isCreation()
                    && !history.afterNamelessDelete.contains(each)))
        .toList();
  }

  private void note(Reading reading, String key, boolean truncates) {
    Change.Place place = requireNonNull(reading.event().inStream());
    LogEvent log = reading.event().log();
    boolean deletes = log != null && log.kind() == LogEvent.Kind.DELETE;
    Suspect named = byTarget.get(reading.target());
    if (named != null && place.isAt(named.first)) {
      found.add(named);
      byFirstKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(named);
      if (named.isOfSecond(key)) {
        cleared.add(named);
      }
      return;
    }
    if (named != null && deletes) {
      clearIfBetween(named, place, cleared);
    }
    for (Suspect suspect : byFirstKey.getOrDefault(key, List.of())) {
      if (!key.isEmpty() && (deletes || hasOtherId(reading.target(), suspect))) {
        clearIfBetween(suspect, place, cleared);
      }
    }
    if (truncates || (deletes && reading.target() == null)) {
      suspects.forEach(
          each -> clearIfBetween(each, place, truncates ? cleared : afterNamelessDelete));
    }
  }

  private static boolean hasOtherId(@Nullable Target target, Suspect suspect) {
    return target != null && !target.equals(suspect.target);
  }

  private static void clearIfBetween(Suspect suspect, Change.Place end, Set<Suspect> into) {
    if (!suspect.first.followsInLogOrTime(end) && !end.wasMadeAfter(suspect.second.inStream())) {
      into.add(suspect);
    }
  }
}

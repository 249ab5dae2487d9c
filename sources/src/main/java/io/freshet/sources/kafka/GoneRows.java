package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.ReadEvent.Trait;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Context;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The letters whose rows have ended without an event for their items: in a truncation, or by a
 * delete that compaction took. Each is marked, and its replay then withdraws the row.
 */
record GoneRows(KafkaSource source, Context context, DeadLetters letters) {
  private static final String MARK = "row_is_gone";
  private static final int PAGE = 100;

  /** The topics are read once for so many letters. */
  private static final int MAX_SUSPECTS = 100_000;

  /** Whether a value of the group is all that stands between a takedown and its item. */
  static boolean mayHide(Context context, GroupSpec group) {
    return group.canHide() && group.id() != context.configuration().owner();
  }

  /** For the letters that no cell stands for. One that cannot be a takedown is just removed. */
  void afterTruncation(Predicate<Change.Place> ends) throws InterruptedException {
    for (List<Letter> page = letters.list("", PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), PAGE)) {
      List<Letter> ended =
          among(
              page.stream().filter(Letter::withholdsNothing).toList(),
              event -> ends.test(event.inStream()));
      if (mayHide(context, source.group)) {
        mark(ended);
      } else {
        letters.remove(ended);
      }
    }
  }

  /** Compaction leaves each key its last event. So a key that has none was deleted. */
  void afterCompaction(TopicScan topics) throws InterruptedException {
    SetMultimap<Long, String> suspects = HashMultimap.create();
    for (List<Letter> page = letters.list("", PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), PAGE)) {
      for (Letter letter : page) {
        KafkaEvent event = isOpen(letter) ? KafkaEvent.of(letter, Map.of(), false) : null;
        if (event != null && event.key() != null && source.topics.contains(event.topic())) {
          suspects.put(keyOf(event), letter.position());
        }
      }
      if (suspects.size() >= MAX_SUSPECTS) {
        markAbsent(suspects, topics);
      }
    }
    markAbsent(suspects, topics);
  }

  private void markAbsent(SetMultimap<Long, String> suspects, TopicScan topics)
      throws InterruptedException {
    if (suspects.isEmpty()) {
      return;
    }
    var _ = topics.readAll(Map.of(), event -> suspects.removeAll(keyOf(event)));
    Set<String> absent = Set.copyOf(suspects.values());
    suspects.clear();
    for (List<Letter> page = absent.isEmpty() ? List.of() : letters.list("", PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), PAGE)) {
      mark(page.stream().filter(letter -> absent.contains(letter.position())).toList());
    }
  }

  private static long keyOf(KafkaEvent event) {
    byte[] key = requireNonNullElse(event.key(), new byte[0]);
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }

  private List<Letter> among(List<Letter> page, Predicate<ReadEvent> which)
      throws InterruptedException {
    List<Letter> open = page.stream().filter(GoneRows::isOpen).toList();
    List<Reading> readings = source.reread(context, open);
    return IntStream.range(0, open.size())
        .filter(i -> readings.get(i).event() instanceof ReadEvent event && which.test(event))
        .mapToObj(open::get)
        .toList();
  }

  /** The position of a gap or a chore has a colon. */
  private static boolean isOpen(Letter letter) {
    return letter.whole() && !letter.position().contains(":") && !letter.hasMark(MARK);
  }

  private void mark(List<Letter> gone) throws InterruptedException {
    letters.restore(gone.stream().map(letter -> letter.withMark(MARK)).toList());
    letters.remove(gone);
  }

  /**
   * What a letter's replay does. A value that may be a takedown is staged before it is withdrawn.
   */
  static Reading replayed(Letter letter, Reading reading, boolean mayHide) {
    Target target = reading.target();
    Change change = reading.change();
    boolean removes = change != null && (change.deletes() || change instanceof Change.Remove);
    if (!letter.hasMark(MARK) || target == null || removes || (mayHide && change == null)) {
      return reading;
    }
    ReadEvent read = (ReadEvent) reading.event();
    Reading withdrawal =
        Reading.of(
            new ReadEvent(
                read.event(), read.inStream(), Set.of(Trait.ROW_IS_GONE), UnsureNulls.NONE, 0),
            new Change.Withdraw(target.id(), target.group(), null, null));
    Reading first = mayHide ? reading : reading.first();
    return first == null ? withdrawal : withdrawal.after(first);
  }

  /** Names what such a withdrawal ends: nothing but the letter's own row, or an earlier state. */
  static Reading completed(Reading withdrawal, Cell cell, boolean mayHide) {
    ReadEvent event = (ReadEvent) withdrawal.event();
    Change.Place value = cell.marks().valueAt();
    if (value == null
        || !value.isAtOrBefore(event.inStream())
        || (mayHide && (cell.owed() != null || !value.isAt(event.inStream())))) {
      return Reading.skipped(event);
    }
    Target target = requireNonNull(withdrawal.target());
    Version examined = cell.owed() != null ? cell.owed() : cell.version();
    return Reading.of(event, new Change.Withdraw(target.id(), target.group(), examined, null));
  }
}

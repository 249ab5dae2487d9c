package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Version;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.decode.UnsureNulls;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.rows.RowFacts;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The letters whose rows have ended without an event for their items: in a truncation, or by a
 * delete that compaction took. Each is marked, and its replay then withdraws the row.
 */
public record OutdatedLetters(KafkaSettings source, Context context, DeadLetters letters) {
  private static final String MARK = "row_is_gone";
  private static final int PAGE = 100;

  /** For the letters that no cell stands for. One that cannot be a takedown is just removed. */
  public void afterTruncation(Predicate<Change.Place> ends) throws InterruptedException {
    forEachPage(
        (letter, event) -> letter.withholdsNothing() && ends.test(event.inStream()),
        ended -> end(ended.keySet(), Sweep.mayHide(context, source.group)));
  }

  /** The keys of the letters that a reload of the topics will look for, with 8 bytes for each. */
  public final class Keys {
    private final long[] hashes;
    private final BitSet found = new BitSet();
    private final Predicate<ReadEvent> isEarlier;

    private Keys(long[] hashes, Predicate<ReadEvent> isEarlier) {
      this.hashes = hashes;
      this.isEarlier = isEarlier;
    }

    public boolean isEmpty() {
      return hashes.length == 0;
    }

    public void note(KafkaEvent event) {
      int at = indexOf(event);
      if (at >= 0) {
        found.set(at);
      }
    }

    public void markThoseNotFound() throws InterruptedException {
      if (found.cardinality() < hashes.length) {
        forEachPage(
            (_, read) ->
                isEarlier.test(read)
                    && indexOf(read.event()) >= 0
                    && !found.get(indexOf(read.event())),
            gone -> end(gone.keySet(), true));
      }
    }

    private int indexOf(KafkaEvent event) {
      return event.key() == null ? -1 : Arrays.binarySearch(hashes, keyOf(event));
    }
  }

  /**
   * @param isEarlier whether the reload would find an event's key, if its row were still there
   */
  public Keys keys(Predicate<ReadEvent> isEarlier) throws InterruptedException {
    LongStream.Builder hashes = LongStream.builder();
    forEachPage(
        (_, read) -> read.event().key() != null && isEarlier.test(read),
        page -> page.values().forEach(read -> hashes.add(keyOf(read.event()))));
    return new Keys(hashes.build().sorted().distinct().toArray(), isEarlier);
  }

  private static long keyOf(KafkaEvent event) {
    return Hashing.farmHashFingerprint64().hashBytes(requireNonNull(event.key())).asLong();
  }

  private interface Visitor {
    void visit(Map<Letter, ReadEvent> page) throws InterruptedException;
  }

  private void forEachPage(BiPredicate<Letter, ReadEvent> which, Visitor visitor)
      throws InterruptedException {
    for (List<Letter> page = letters.list("", PAGE);
        !page.isEmpty();
        page = letters.list(page.getLast().position(), PAGE)) {
      List<Letter> open = page.stream().filter(OutdatedLetters::isOpen).toList();
      Iterator<Reading> readings = new LetterReader(source).reread(context, open).iterator();
      Map<Letter, ReadEvent> chosen = new LinkedHashMap<>();
      for (Letter letter : open) {
        if (readings.next().event() instanceof ReadEvent event && which.test(letter, event)) {
          chosen.put(letter, event);
        }
      }
      visitor.visit(chosen);
    }
  }

  /** The position of a gap or a chore has a colon. */
  private static boolean isOpen(Letter letter) {
    return letter.whole()
        && (!letter.position().contains(":") || letter.position().startsWith(Letter.UNNAMED))
        && !letter.hasMark(MARK);
  }

  private void end(Set<Letter> gone, boolean keepsMarked) throws InterruptedException {
    if (keepsMarked) {
      letters.restore(gone.stream().map(letter -> letter.withMark(MARK)).toList());
    }
    letters.remove(List.copyOf(gone));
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
    Reading withdrawal = withdrawalOf(reading, target);
    Reading first = mayHide ? reading : reading.first();
    return first == null ? withdrawal : withdrawal.after(first);
  }

  /** Ends the row that an event has brought, at that event's own place. */
  public static Reading withdrawalOf(Reading reading, Target target) {
    ReadEvent read = (ReadEvent) reading.event();
    return Reading.of(
        new ReadEvent(
            read.event(),
            read.inStream(),
            Set.of(Trait.ROW_IS_GONE),
            UnsureNulls.NONE,
            null,
            null,
            "",
            0,
            RowFacts.NONE),
        new Change.Withdraw(target.id(), target.group(), null, null));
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

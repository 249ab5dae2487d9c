package io.freshet.sources.kafka.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.sources.kafka.decode.Envelope;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * MariaDB keeps the former states of a system-versioned table's rows in the table. It logs an
 * update with an insert of the old row, and a delete as an update that ends the row's period. Only
 * a living row ends at the last time that the server can store. That time in a key shows such a
 * table, and so does such an insert. The consumer's thread uses it.
 */
public final class HistoryRows {
  private static final List<String> LAST_TIMES =
      List.of("2038-01-19T03:14:07.999999Z", "2106-02-07T06:28:15.999999Z");
  private static final Pattern TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z");

  /** The column that ends the period, for each versioned table that fills a group. */
  public record Ends(Map<String, String> byTopic) {
    private static final Ends NONE = new Ends(Map.of());

    public static Stored<Ends> stored(Context context, int group) {
      return new Stored<>(context.metadata(), "sources/period-ends/" + group, Ends.class);
    }

    public Ends addedTo(@Nullable Ends known) {
      Map<String, String> all = new TreeMap<>(requireNonNullElse(known, NONE).byTopic);
      all.putAll(byTopic);
      return new Ends(all);
    }
  }

  private final KafkaSettings source;
  private final Bases bases;
  private final Stored<Ends> stored;
  private final Map<Long, ReadEvent> lastInStream = new HashMap<>();
  private @Nullable Ends ends;
  private boolean mayHaveMetAny;

  public HistoryRows(KafkaSettings source, Context context, Bases bases) {
    this.source = source;
    this.bases = bases;
    stored = Ends.stored(context, source.group.id());
  }

  public boolean mayHaveMetAny() {
    return mayHaveMetAny;
  }

  /** What the event says of living rows; null if nothing. */
  public @Nullable Reading ofLivingRows(Reading reading) throws InterruptedException {
    ReadEvent read = (ReadEvent) reading.event();
    KafkaEvent event = read.event();
    if (read.is(Trait.LONE_TOMBSTONE)) {
      String end = knownEnd(event);
      return end != null && hasEnded(RecordKeys.columns(event.key()).path(end)) ? null : reading;
    }
    if (!read.is(Trait.OF_MARIADB) || read.log() == null) {
      return reading;
    }
    String end = endOfPeriod(read, lastInStream.put(read.inStream().stream(), read));
    boolean showsLastTime = hasLastTime(event.body());
    mayHaveMetAny |= end != null || showsLastTime;
    if (end == null) {
      return showsLastTime ? unlessItMayBeADelete(reading, new Envelope(event.parse())) : reading;
    }
    JsonNode key = RecordKeys.columns(event.key());
    if (key.has(end)) {
      if (hasEnded(key.path(end))) {
        return null;
      }
      return hasEnded(RecordKeys.columns(event.otherKey()).path(end))
          ? source.reader.read(event.withoutOtherKey())
          : reading;
    }
    JsonNode change = new Envelope(event.parse()).payload;
    if (!hasEnded(change.path("after").path(end))) {
      return reading;
    }
    return isLast(change.path("before").path(end))
        ? source.reader.read(event.withValue(Envelope.asDelete(requireNonNull(event.value()))))
        : null;
  }

  private @Nullable String knownEnd(KafkaEvent event) throws InterruptedException {
    ends = ends != null ? ends : requireNonNullElse(stored.get(), Ends.NONE);
    return ends.byTopic.get(event.topic());
  }

  /** Null unless the event's table is shown to be versioned. It returns once that is durable. */
  private @Nullable String endOfPeriod(ReadEvent read, @Nullable ReadEvent previous)
      throws InterruptedException {
    KafkaEvent event = read.event();
    String end = knownEnd(event);
    if (end != null) {
      return end;
    }
    if (hasLastTime(event.key())) {
      for (Map.Entry<String, JsonNode> column : RecordKeys.columns(event.key()).properties()) {
        end = isLast(column.getValue()) ? column.getKey() : null;
      }
    } else if (read.isCreation()) {
      end = endIfOldRow(read, updateBefore(read, previous));
    }
    if (end != null) {
      ends = stored.update(new Ends(Map.of(event.topic(), end))::addedTo);
    }
    return end;
  }

  /**
   * The event that would show the insert's old row. An earlier reader may have stopped between the
   * two, and the update of a key may have put its own insert there.
   */
  private @Nullable ReadEvent updateBefore(ReadEvent insert, @Nullable ReadEvent previous) {
    if ((previous != null && !followsANewKey(insert, previous))
        || !mayHaveAPeriod(new Envelope(insert.event().parse()))) {
      return previous;
    }
    ReadEvent last = previous != null ? previous : before(insert.event());
    return last != null && followsANewKey(insert, last) ? before(last.event()) : last;
  }

  private static boolean followsANewKey(ReadEvent insert, ReadEvent previous) {
    return previous.event().keyChanged()
        && !previous.is(Trait.PRECEDES_TOMBSTONE)
        && !insert.event().keyChanged()
        && previous.transaction().equals(insert.transaction());
  }

  private @Nullable ReadEvent before(KafkaEvent later) {
    KafkaEvent found = later.offset() > 0 ? bases.eventBefore(later) : null;
    if (found != null && found.isTombstone() && found.offset() > 0) {
      found = bases.eventBefore(found);
    }
    return found == null ? null : (ReadEvent) source.reader.read(found).event();
  }

  /** No other table takes an insert under the key of a row that has just been updated. */
  private static @Nullable String endIfOldRow(ReadEvent insert, @Nullable ReadEvent previous) {
    if (previous == null
        || previous.log() == null
        || !Arrays.equals(previous.event().key(), insert.event().key())
        || !previous.transaction().equals(insert.transaction())
        || !insert.inStream().wasMadeAfter(previous.inStream())) {
      return null;
    }
    Envelope update = new Envelope(previous.event().parse());
    return update.is("u") || previous.event().keyChanged()
        ? onlyEnded(update, new Envelope(insert.event().parse()))
        : null;
  }

  /** A plain table may use the last time for "never", so this one event cannot decide. */
  private static Reading unlessItMayBeADelete(Reading reading, Envelope event) {
    return reading.change() instanceof Change.Valued value
            && onlyEnded(event, event) != null
            && mayHaveAPeriod(event)
        ? Reading.refused(
            reading.event(),
            new Rejection(
                value.id(),
                value.group(),
                value.version(),
                "it is a delete if the table is system-versioned, and then Debezium must take a"
                    + " snapshot; otherwise replay it"))
        : reading;
  }

  /** The column that has lost the last time, if the old row and the new differ in no other. */
  private static @Nullable String onlyEnded(Envelope ofOldRow, Envelope ofNewRow) {
    JsonNode old = ofOldRow.payload.path("before");
    JsonNode row = ofNewRow.payload.path("after");
    List<String> changed =
        old.propertyNames().stream()
            .filter(name -> !old.path(name).equals(row.path(name)))
            .toList();
    return changed.size() == 1
            && isLast(old.path(changed.getFirst()))
            && hasEnded(row.path(changed.getFirst()))
        ? changed.getFirst()
        : null;
  }

  private static boolean mayHaveAPeriod(Envelope event) {
    return event.payload.path("after").valueStream().filter(HistoryRows::hasEnded).count() > 1;
  }

  private static boolean hasLastTime(byte @Nullable [] json) {
    return json != null && LAST_TIMES.stream().anyMatch(new String(json, ISO_8859_1)::contains);
  }

  private static boolean isLast(JsonNode column) {
    return column.isString() && LAST_TIMES.contains(column.asString());
  }

  private static boolean hasEnded(JsonNode column) {
    return column.isString() && !isLast(column) && TIME.matcher(column.asString()).matches();
  }
}

package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.KeyShape;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.ReadEvent.Trait;
import io.freshet.sources.kafka.decode.RecordKeys;
import io.freshet.sources.kafka.scan.TopicScan;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.LogOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.JsonNode;

/**
 * If the id is outside a table's key and PostgreSQL logs no old rows, neither a delete nor an
 * update says which id its row had. The last event before it with the same key does, so the topic
 * is read again. For an update that is needed only if staging shows that the id was not its row's
 * already. One thread at a time uses it.
 */
public record FormerIds(KafkaSettings source, Context context, Activity activity) {
  static final String REMEDY = "give the table REPLICA IDENTITY FULL";

  public static boolean concerns(Reading reading) {
    return (has(reading, Trait.MAY_CHANGE_ID) && reading.target() != null)
        || has(reading, Trait.NAMELESS);
  }

  private static boolean has(Reading reading, Trait trait) {
    return reading.event() instanceof ReadEvent read && read.is(trait);
  }

  /**
   * The readings, with each update of an id as a delete and a creation. Staging must have every
   * earlier event by now. Most deletes are left to {@code NamelessDeletes}, beside the stream.
   */
  public List<Reading> passed(List<Reading> readings, Topics topics, Finder finder)
      throws InterruptedException {
    List<Reading> open = readings.stream().filter(FormerIds::concerns).toList();
    List<Target> updated = open.stream().flatMap(each -> Stream.ofNullable(each.target())).toList();
    Map<Target, Row> rows = Target.read(context, updated);
    List<Reading> strangers = strangersAmong(readings, rows);
    // An id that such a delete has freed still looks like its old row's.
    boolean mayTakeAFreedId =
        !updated.isEmpty() && (updated.size() < open.size() || finder.mayHaveNamelessDeletes());
    if (strangers.isEmpty() && !mayTakeAFreedId && !mayHaveHalfOfAnUpdate(readings)) {
      return readings;
    }
    Set<String> rekeyed = new HashSet<>();
    Map<String, ItemId> ids = find(open, new HashSet<>(), rekeyed);
    for (Reading stranger : strangers) {
      if (!ids.containsKey(stranger.event().position())) {
        noteUnknown(stranger, requireNonNull(rows.get(stranger.target())), rekeyed, topics, finder);
      }
    }
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      ItemId former = concerns(reading) ? ids.get(reading.event().position()) : null;
      KafkaEvent event = ((ReadEvent) reading.event()).event();
      Target target = reading.target();
      if (former == null || (target != null && target.id().equals(former))) {
        passed.add(reading);
      } else if (target == null) {
        passed.add(source.reader.read(event, former));
      } else {
        passed.addAll(source.reader.readAsChangeOfId(event, former).parts());
      }
    }
    return passed;
  }

  /** {@link MovedRows} can pair only a delete whose item is known. */
  private static boolean mayHaveHalfOfAnUpdate(List<Reading> readings) {
    Set<String> deleting = new HashSet<>();
    for (Reading reading : readings) {
      ReadEvent event = (ReadEvent) reading.event();
      if (event.is(Trait.NAMELESS)) {
        deleting.add(event.transaction());
      }
      if ((event.isCreation() || event.event().keyChanged())
          && deleting.contains(event.transaction())) {
        return true;
      }
    }
    return false;
  }

  /** The updates whose ids were last written under another key, or under none. */
  private static List<Reading> strangersAmong(List<Reading> readings, Map<Target, Row> rows) {
    List<Reading> strangers = new ArrayList<>();
    Map<Target, ByteBuffer> keys = new HashMap<>();
    Map<ByteBuffer, Target> targets = new HashMap<>();
    for (Reading reading : readings) {
      Target target = reading.target();
      if (target == null) {
        continue;
      }
      ReadEvent event = (ReadEvent) reading.event();
      ByteBuffer key = keyOf(event.event());
      ByteBuffer lastKey = keys.put(target, key);
      Target lastTarget = targets.put(key, target);
      if (event.is(Trait.MAY_CHANGE_ID)
          && ((lastKey == null && lastTarget == null)
              ? isStrangeTo(requireNonNull(rows.get(target)).cell(target.group()), event)
              : !target.equals(lastTarget))) {
        strangers.add(reading);
      }
    }
    return strangers;
  }

  private static boolean isStrangeTo(Cell cell, ReadEvent update) {
    Change.Place value = cell.marks().valueAt();
    if (update.inStream().isAt(cell.marks().lastCreation())) {
      // A crash may have come between this creation and the old id's delete.
      return true;
    }
    LogOrder order = update.orderIn(cell);
    return (order == null || !order.wasSeen())
        && (lacksRow(cell) || (value != null && value.stream() != update.inStream().stream()));
  }

  /** A row that only went with its item leaves its place. */
  private static boolean lacksRow(Cell cell) {
    return (cell.latest() == null && cell.marks().valueAt() == null)
        || cell.marks().gone()
        || cell.isWithdrawn();
  }

  private void noteUnknown(
      Reading update, Row row, Set<String> rekeyed, Topics topics, Finder finder)
      throws InterruptedException {
    KafkaEvent event = ((ReadEvent) update.event()).event();
    boolean wasRefused = row.isDeleted() && source.group.id() != context.configuration().owner();
    if (wasRefused || !lacksRow(row.cell(source.group.id()))) {
      return;
    }
    if (rekeyed.contains(event.position())
        || topics.hasDropped(new TopicPartition(event.topic(), event.partition()))) {
      reportLoss(event);
    } else if (topics.isCompacted(event.topic()) && !event.followsAHole()) {
      finder.callFor();
    }
  }

  /**
   * For an update whose former id was not found. One whose id has a row is taken to have kept it.
   */
  void reportLossIfNew(KafkaEvent update, Target target) throws InterruptedException {
    if (lacksRow(
        requireNonNull(Target.read(context, List.of(target)).get(target)).cell(target.group()))) {
      reportLoss(update);
    }
  }

  /** Nothing names the item whose row has ended, so the gap is the whole group's. */
  public void reportLoss(KafkaEvent event) throws InterruptedException {
    context
        .gaps()
        .open(
            Doubt.LOSS,
            source.name,
            source.group.id(),
            "former-id:" + event.position(),
            "the id is not in the table's key, and the topic no longer shows which id the row at %s had; %s, and have Debezium take a snapshot"
                .formatted(event.position(), REMEDY));
  }

  /**
   * By the events' positions. It costs one reading of their topics.
   *
   * @param whole takes the positions of those whose rows the topic shows from their start
   * @param rekeyed takes the positions of those whose tables had keys of another shape before
   */
  public Map<String, ItemId> find(List<Reading> readings, Set<String> whole, Set<String> rekeyed)
      throws InterruptedException {
    Map<Map<String, String>, List<ReadEvent>> byKey = new HashMap<>();
    IdentityHashMap<ReadEvent, KeyShape> shapes = new IdentityHashMap<>();
    Set<String> names = new HashSet<>();
    for (Reading reading : readings) {
      if (concerns(reading) && reading.event() instanceof ReadEvent read) {
        byKey.computeIfAbsent(columnsOf(read.event()), _ -> new ArrayList<>()).add(read);
        shapes.put(read, KeyShape.of(read.event().key()));
        names.add(read.event().topic());
      }
    }
    record Run(long stream, int table, KeyShape key) {}
    Map<Run, ReadEvent> firsts = new HashMap<>();
    Set<KeyShape> asked = new HashSet<>(shapes.values());
    Map<String, Reading> last = new HashMap<>();
    try (TopicScan topics = new TopicScan(source, activity.secrets())) {
      topics.read(
          topics.oldest(
              topics.partitions().stream().filter(each -> names.contains(each.topic())).toList()),
          event -> {
            List<ReadEvent> asking = byKey.getOrDefault(columnsOf(event), List.of());
            KeyShape shape = KeyShape.of(event.key());
            if (asking.isEmpty() && asked.size() == 1 && asked.contains(shape)) {
              return;
            }
            Reading found = source.reader.read(event);
            ReadEvent read = (ReadEvent) found.event();
            if (found.target() != null) {
              firsts.putIfAbsent(
                  new Run(read.inStream().stream(), read.inStream().table(), shape), read);
            }
            for (ReadEvent later : asking) {
              // Only their schemas may tell the keys of two tables apart.
              if (!precedes(read, later)
                  || (!areOfOneTable(read, later) && !keyOf(event).equals(keyOf(later.event())))) {
                continue;
              }
              if (has(found, Trait.CREATION) || has(found, Trait.OF_SNAPSHOT)) {
                whole.add(later.position());
              }
              if (found.target() != null) {
                last.merge(
                    later.position(),
                    found,
                    (one, other) -> precedes(one.event(), other.event()) ? other : one);
              }
            }
          });
    }
    shapes.forEach((later, shape) ->
        firsts.forEach((run, first) -> {
          if (!run.key().equals(shape) && areOfOneTable(first, later) && precedes(first, later)) {
            rekeyed.add(later.position());
          }
        }));
    return Maps.transformValues(last, reading -> requireNonNull(reading.target()).id());
  }

  private static boolean areOfOneTable(ReadEvent one, ReadEvent other) {
    return one.inStream().table() == other.inStream().table();
  }

  /** They outlast a change of the key's schema or encoding. Any other key stands for itself. */
  private static Map<String, String> columnsOf(KafkaEvent event) {
    JsonNode key = RecordKeys.columns(event.key());
    if (key.isEmpty() || !key.isObject()) {
      return Map.of("", Arrays.toString(event.key()));
    }
    Map<String, String> columns = new HashMap<>();
    key.forEachEntry(
        (name, value) -> columns.put(name, value.isString() ? value.asString() : value.toString()));
    return columns;
  }

  /** A key moves to another partition when its topic grows. */
  private static boolean precedes(Event one, Event other) {
    ReadEvent first = (ReadEvent) one;
    ReadEvent second = (ReadEvent) other;
    return first.event().topic().equals(second.event().topic())
        && (first.event().partition() == second.event().partition()
            ? first.event().offset() < second.event().offset()
            : second.inStream().followsInLogOrTime(first.inStream()));
  }

  private static ByteBuffer keyOf(KafkaEvent event) {
    return ByteBuffer.wrap(event.key() == null ? new byte[0] : event.key());
  }

  /** Looks for the items of the deletes that name none, beside the stream. */
  public interface Finder {
    boolean mayHaveNamelessDeletes();

    void callFor();
  }
}

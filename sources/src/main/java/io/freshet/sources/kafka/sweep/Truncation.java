package io.freshet.sources.kafka.sweep;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Lineage;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.Columns;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.reload.Evidence;
import io.freshet.sources.reload.Evidence.Verdict;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LogOrder;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What one of Debezium's truncations ends. No event says whether another name in its topic is
 * another table, or the same one before a rename. So such a row is in doubt, unless the source
 * lists its table.
 *
 * @param endedBy see {@link #against}
 * @param ofTopic the streams of the event's topic
 * @param listed the tables that the source lists, as places name them
 */
record Truncation(Change.Place place, long endedBy, Set<Long> ofTopic, Set<Integer> listed)
    implements Evidence {
  /** What a table's name is made of, from its last part to its first. */
  private static final List<String> NAME_PARTS = List.of("table", "schema", "db", "name");

  static Truncation of(ReadEvent event, long epoch, KafkaSettings source, Topics topics) {
    return new Truncation(
        event.inStream(),
        endOf(event.inStream(), event.sentAt(), epoch),
        topics.streams(event.event().topic()::equals).keySet(),
        source.tables.stream()
            .map(name -> source.reader.read(renamed(event.event(), name)).event())
            .map(other -> requireNonNull(other.inStream()).table())
            .collect(Collectors.toSet()));
  }

  /** For the ids of late rows, which are all of the floor's own table. */
  static Truncation of(Floors.Floor floor, long epoch, KafkaSettings source, Topics topics) {
    return new Truncation(
        floor.place(),
        floor.endedBy(epoch),
        topics.streams(floor.topic()::equals).keySet(),
        source.tables.isEmpty() ? Set.of() : Set.of(floor.place().table()));
  }

  /**
   * The latest time of a change that a truncation may have waited for. A server that counts whole
   * seconds dates a statement by its start, so only its sending bounds its end. If a log has
   * started since, a lower position may be of that one.
   *
   * @param epoch as {@code Epochs.beganAt} gives it
   */
  static long endOf(Change.Place place, long sentAt, long epoch) {
    if (!place.hasRoundedTime() || sentAt == 0 || epoch > place.sourceMillis()) {
      return 0;
    }
    // A clock that is behind the database's bounds nothing.
    return sentAt < place.sourceMillis()
        ? place.sourceMillis() + LogOrder.LONGEST_STATEMENT_MILLIS
        : sentAt + LogOrder.CLOCKS_MILLIS;
  }

  /** A truncation's place, dated no earlier than this change if it has waited for that. */
  static Change.Place against(Change.Place place, long endedBy, Change.@Nullable Place row) {
    return row != null
            && row.sourcePosition() != 0
            && row.sourcePosition() < place.sourcePosition()
            && row.sourceMillis() <= endedBy
        ? place.madeAt(Math.max(place.sourceMillis(), row.sourceMillis()), place.sourcePosition())
        : place;
  }

  /** A listed name takes the parts that it leaves out from the event. */
  private static KafkaEvent renamed(KafkaEvent truncation, String name) {
    JsonNode payload = Columns.payload(Json.readExactTree(requireNonNull(truncation.value())));
    JsonNode origin = payload.path("source");
    Iterator<String> parts = Splitter.on('.').splitToList(name).reversed().iterator();
    for (String key : NAME_PARTS) {
      if (origin.hasNonNull(key) && parts.hasNext()) {
        origin.asObject().put(key, parts.next());
      }
    }
    return truncation.withValue(Json.MAPPER.writeValueAsBytes(payload));
  }

  /** Whether the truncated table may be a listed one under a new name. */
  boolean isOfUnlistedTable() {
    return !listed.isEmpty() && !listed.contains(place.table());
  }

  @Override
  public Verdict judge(ItemId id, Cell cell, int shard) {
    Change.Place value = cell.marks().rowAt();
    if (value != null) {
      return hasComePastIt(value, cell.marks().lineage().logged()) ? Verdict.KEPT : judge(value);
    }
    return cell.hasRow() || Holds.stampOf(cell) != 0 ? Verdict.UNSURE : Verdict.KEPT;
  }

  /** The place of a snapshot's row has no position, so the cell tells how far its row has come. */
  private boolean hasComePastIt(Change.Place row, Lineage.Logged logged) {
    return row.sourcePosition() == 0
        && place.sourcePosition() != 0
        && (row.madeAt(logged.millis(), logged.position()).wasMadeAfter(place)
            || row.madeAt(row.latestMillis(), logged.snapshot()).wasMadeAfter(place));
  }

  Verdict judge(Change.Place row) {
    Change.Place place = against(this.place, endedBy, row);
    // A truncation that is read again may meet the rows of a database with a lower log.
    boolean isOfALaterLog =
        place.sourceMillis() != 0
            && !row.liesBefore(place)
            && row.sourceMillis() > place.latestMillis() + LogOrder.CLOCKS_MILLIS;
    if (place.isBefore(row) || row.wasMadeAfter(place) || isOfALaterLog) {
      return Verdict.KEPT;
    }
    if (row.table() != place.table()) {
      boolean isInTopic = ofTopic.contains(row.stream());
      if (listed.contains(row.table()) || (!isInTopic && row.table() != 0)) {
        return Verdict.KEPT;
      }
      if (!isInTopic || !listed.isEmpty() || row.table() != 0) {
        return Verdict.UNSURE;
      }
    }
    return row.liesBefore(place) || place.wasMadeAfter(row) ? Verdict.GONE : Verdict.UNSURE;
  }

  @Override
  public Change stating(Change.Withdraw withdrawal, Cell cell) {
    return new Change.Placed(withdrawal, against(place, endedBy, cell.marks().rowAt()));
  }
}

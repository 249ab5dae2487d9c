package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * MariaDB keeps the former states of a system-versioned table's rows in the table, and adds the end
 * of their period to its key. It logs an update with an insert of the old row, and a delete as a
 * change of that key. Only a living row ends at the last time that the server can store, which also
 * shows such a table. The consumer's thread uses it.
 */
final class HistoryRows {
  private static final List<String> LAST_TIMES =
      List.of("\"2038-01-19T03:14:07.999999Z\"", "\"2106-02-07T06:28:15.999999Z\"");

  private final KafkaSource source;
  private final Context context;
  private final Map<String, Boolean> isVersioned = new HashMap<>();

  HistoryRows(KafkaSource source, Context context) {
    this.source = source;
    this.context = context;
  }

  boolean hasMetAny() {
    return isVersioned.containsValue(true);
  }

  /** What the event says of living rows; null if nothing. */
  @Nullable Reading ofLivingRows(Reading reading) throws InterruptedException {
    ReadEvent read = (ReadEvent) reading.event();
    KafkaEvent event = read.event();
    boolean mayBeOfOne =
        read.is(ReadEvent.Trait.OF_MARIADB) || read.is(ReadEvent.Trait.LONE_TOMBSTONE);
    if (!mayBeOfOne || event.key() == null || !isVersioned(event)) {
      return reading;
    }
    if (isOfHistory(event.key())) {
      return null;
    }
    return isOfHistory(event.otherKey()) ? source.reader.read(event.withoutOtherKey()) : reading;
  }

  private boolean isVersioned(KafkaEvent event) throws InterruptedException {
    Boolean known = isVersioned.get(event.topic());
    if (known == null || (!known && isLiving(event.key()))) {
      Stored<Boolean> stored =
          new Stored<>(context.metadata(), "sources/versioned/" + event.topic(), Boolean.class);
      known = isLiving(event.key()) ? stored.update(_ -> true) : stored.get() != null;
      isVersioned.put(event.topic(), known);
    }
    return known;
  }

  private static boolean isLiving(byte @Nullable [] key) {
    return key != null && LAST_TIMES.stream().anyMatch(new String(key, ISO_8859_1)::contains);
  }

  /** A table that has given up its history has no time at the end of its key. */
  private static boolean isOfHistory(byte @Nullable [] key) {
    List<String> columns =
        isLiving(key)
            ? List.of()
            : RecordKeys.columns(key).valueStream().map(each -> each.asString("")).toList();
    return columns.size() > 1 && columns.getLast().matches("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z");
  }
}

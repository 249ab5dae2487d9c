package io.freshet.sources.kafka.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.decode.UnsureNulls;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.rules.Holds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Judges {@link UnsureNulls} by the values before them, which staging must have by now. */
final class NullCheck {
  /**
   * What is known of an item's group.
   *
   * @param held the version of the value
   * @param latest that, or a higher one that is owed
   */
  private record Known(@Nullable Fields value, @Nullable Version held, @Nullable Version latest) {
    Known after(Change.Versioned change) {
      Version version = change.version();
      Version newest = version.isAfter(latest) ? version : latest;
      if (!version.isAfter(held)) {
        return this;
      }
      return switch (change) {
        case Change.Put put -> new Known(put.fields(), version, newest);
        case Change.Remove remove -> new Known(remove.fields(), version, newest);
        case Change.Create create -> new Known(create.fields(), version, newest);
        case Change.Amend amend when isCurrent() -> new Known(amend.fields(), version, newest);
        default -> new Known(value, held, newest);
      };
    }

    Known belowAnyVersion() {
      Version lowest = Version.of(0);
      return new Known(value, lowest, isCurrent() ? lowest : null);
    }

    boolean isCurrent() {
      return held != null && held.equals(latest);
    }
  }

  private NullCheck() {}

  static boolean isNeeded(Reading reading) {
    return reading.change() != null && !unsure(reading).fields().isEmpty();
  }

  private static UnsureNulls unsure(Reading reading) {
    return reading.event() instanceof ReadEvent read ? read.unsure() : UnsureNulls.NONE;
  }

  /** The readings, with each that might clear a value by mistake withholding it instead. */
  static List<Reading> passed(Context context, GroupSpec group, List<Reading> readings)
      throws InterruptedException {
    List<Target> targets =
        readings.stream()
            .filter(NullCheck::isNeeded)
            .map(reading -> Target.of(requireNonNull(reading.change())))
            .toList();
    if (targets.isEmpty()) {
      return readings;
    }
    Map<ItemId, Known> items = new HashMap<>();
    Map<ItemId, Cell> stored = new HashMap<>();
    Target.read(context, targets, NullCheck::outline)
        .forEach((target, row) -> {
          Cell cell = row.cell(group.id());
          if (!row.isDeleted() || group.id() != context.configuration().owner()) {
            stored.put(target.id(), cell);
            Version latest = Holds.owesOnlyADoubt(cell) ? cell.sourceVersion() : cell.latest();
            items.put(target.id(), new Known(cell.fields(), cell.sourceVersion(), latest));
          }
        });
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      if (reading.change() instanceof Change.Valued value
          && isOfANewRow(reading, value, stored.get(value.id()))) {
        // Nothing that was stored is of this row.
        stored.remove(value.id());
        items.put(value.id(), new Known(null, null, null));
      } else if (reading.change() instanceof Change.Valued value
          && isRaised(reading, value, stored.get(value.id()))) {
        stored.remove(value.id());
        items.computeIfPresent(value.id(), (_, known) -> known.belowAnyVersion());
      }
      passed.add(judge(reading, group, items));
    }
    return passed;
  }

  private static boolean isOfANewRow(Reading reading, Change.Valued value, @Nullable Cell cell) {
    return value instanceof Change.Create
        || (cell != null && reading.event().startsAgain(cell, value.version()));
  }

  /** Whether staging takes it above the stored value, though its position is no higher. */
  private static boolean isRaised(Reading reading, Change.Valued value, @Nullable Cell cell) {
    return cell != null
        && !value.version().isAfter(cell.sourceVersion())
        && reading.event().versionIn(cell, value.version()).isAfter(cell.sourceVersion());
  }

  /** Only whether a value is null, and whether it is an array, counts here. */
  private static Cell outline(Cell cell) {
    Fields value = cell.fields();
    if (value == null) {
      return cell;
    }
    @Nullable Object[] values = value.toArray(0);
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null) {
        values[i] = values[i] instanceof String text && text.startsWith("[") ? "[" : "";
      }
    }
    return cell.withFields(Fields.of(values));
  }

  private static Reading judge(Reading reading, GroupSpec group, Map<ItemId, Known> items) {
    Change change = reading.change();
    Rejection rejection = reading.rejection();
    if (rejection != null) {
      items.computeIfPresent(
          rejection.id(), (_, known) -> new Known(known.value(), known.held(), null));
    }
    Known known = change == null ? null : items.get(change.id());
    if (change != null && change.deletes()) {
      items.remove(change.id());
      return reading;
    }
    if (!(change instanceof Change.Versioned versioned) || known == null) {
      return reading;
    }
    Version version = versioned.version();
    // A letter that is replayed finds its own version owed.
    boolean current =
        known.isCurrent() || (unsure(reading).hasOldRow() && version.equals(known.latest()));
    FieldSpec doubt =
        version.isAfter(known.held())
            ? unsure(reading).doubt(known.value(), current).orElse(null)
            : null;
    Change.Versioned effect =
        doubt == null ? versioned : new Change.Announce(change.id(), group.id(), version);
    items.put(change.id(), known.after(effect));
    if (doubt == null) {
      return reading;
    }
    if (reading.event().canBeReadAgain()) {
      return Reading.of(reading.event(), effect);
    }
    String reason =
        "%s.%s is null, which Debezium also sends for a large array that is unchanged; give the table REPLICA IDENTITY FULL, and update the row again"
            .formatted(group.name(), doubt.name());
    return Reading.refused(
        reading.event(), new Rejection(change.id(), group.id(), version, reason));
  }
}

package io.freshet.staging.earlier;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.Batch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * In a log of release 0.4.0, the lines with a version that one request follows with their item's
 * creation. Each is named as if it had a writer and a seq. If it meets the tombstone, a copy of the
 * request then cannot put it on the new item. Sent without that creation it has no such name, since
 * it may be meant for the new item. Only the sender sees the whole request, so each batch says
 * which of its lines these are.
 */
public final class LinesBeforeCreations {
  private static final LinesBeforeCreations NONE = new LinesBeforeCreations(Map.of());

  private record Line(ItemId id, int group, Version version) {
    /** A lookup's reply stands for its announcement. */
    static @Nullable Line of(Change change) {
      return switch (change) {
        case Change.Fetched reply -> new Line(reply.id(), reply.group(), reply.announced());
        case Change.Versioned line -> new Line(line.id(), line.group(), line.version());
        default -> null;
      };
    }
  }

  /** By line, the version of the creation that follows it. */
  private final Map<Line, Version> creations;

  private LinesBeforeCreations(Map<Line, Version> creations) {
    this.creations = creations;
  }

  public static LinesBeforeCreations notedIn(Batch batch) {
    if (batch.getLinesBeforeCreations().isEmpty()) {
      return NONE;
    }
    Map<Line, Version> creations = new HashMap<>();
    for (ByteReader in = new ByteReader(batch.getLinesBeforeCreations()); in.hasMore(); ) {
      creations.put(
          new Line(ItemId.fromUtf8(in.sized()), in.varint32(), Version.readFrom(in)),
          Version.readFrom(in));
    }
    return new LinesBeforeCreations(creations);
  }

  /** Null unless the change is one of these lines, and the row has had a deleted item. */
  public Change.@Nullable WriterSeq nameOf(
      Change change,
      Row row,
      Configuration current,
      BiPredicate<Configuration, GroupSpec> tombstoneTakes) {
    Line line = creations.isEmpty() ? null : Line.of(change);
    Version creation = line == null ? null : creations.get(line);
    if (line == null || creation == null) {
      return null;
    }
    GroupSpec group = current.group(line.group());
    if (group == null || !(row.isDeleted() || isFloor(row.cell(line.group())))) {
      return null;
    }
    // What a tombstone takes leaves its version there, and must not pass for another line's copy.
    if (tombstoneTakes.test(current, group)) {
      return null;
    }
    String said = group.name() + " " + line.version() + " " + creation + " " + line.id();
    return new Change.WriterSeq("deleted:" + Hashing.murmur3_128().hashString(said, UTF_8), 0);
  }

  private static boolean isFloor(Cell cell) {
    return cell.changedAt() > 0 && cell.latest() == null;
  }
}

package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.wire.Batch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lines with a version that one request follows with their item's creation. Each is named as if
 * it had a writer and a seq. If it meets the tombstone, a copy of the request then cannot put it on
 * the new item. Sent without that creation it has no such name, since it may be meant for the new
 * item. Only the sender sees the whole request, so each batch says which of its lines these are.
 */
public final class LinesBeforeCreations {
  public static final LinesBeforeCreations NONE = new LinesBeforeCreations(Map.of());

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

  /** Of a line that the request has twice, the later one counts. */
  public static LinesBeforeCreations in(List<? extends Change> request) {
    Set<ItemId> created =
        request.stream().filter(LinesBeforeCreations::creates).map(Change::id).collect(toSet());
    if (created.isEmpty()) {
      return NONE;
    }
    Map<Line, Version> creations = new HashMap<>();
    Map<ItemId, Line> next = new HashMap<>();
    Set<Line> seen = new HashSet<>();
    for (Change change : request.reversed()) {
      Line line = created.contains(change.id()) ? Line.of(change) : null;
      Line creation = next.get(change.id());
      if (line != null && creates(change)) {
        next.put(line.id(), line);
      } else if (line != null
          && seen.add(line)
          && creation != null
          && creation.group() != line.group()) {
        creations.put(line, creation.version());
      }
    }
    return creations.isEmpty() ? NONE : new LinesBeforeCreations(creations);
  }

  private static boolean creates(Change change) {
    return change instanceof Change.Create || change instanceof Change.AnnounceCreation;
  }

  public boolean isEmpty() {
    return creations.isEmpty();
  }

  /** Adds the change to its batch's list, if it is one of these lines. */
  public void note(ByteWriter list, Change change) {
    Line line = isEmpty() ? null : Line.of(change);
    Version creation = line == null ? null : creations.get(line);
    if (line != null && creation != null) {
      list.sized(line.id().utf8());
      list.varint(line.group());
      line.version().writeTo(list);
      creation.writeTo(list);
    }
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
  public Change.@Nullable WriterSeq nameOf(Change change, Row row, Configuration current) {
    Line line = isEmpty() ? null : Line.of(change);
    Version creation = line == null ? null : creations.get(line);
    if (line == null || creation == null) {
      return null;
    }
    GroupSpec group = current.group(line.group());
    if (group == null || !(row.isDeleted() || isFloor(row.cell(line.group())))) {
      return null;
    }
    // What a tombstone takes leaves its version there, and must not pass for another line's copy.
    Step step = new Step(current, row, _ -> Fields.EMPTY, false, 0, Edition.CURRENT, null);
    if (new Tombstones(step).takesWrites(group)) {
      return null;
    }
    String said = group.name() + " " + line.version() + " " + creation + " " + line.id();
    return new Change.WriterSeq("deleted:" + Hashing.murmur3_128().hashString(said, UTF_8), 0);
  }

  private static boolean isFloor(Cell cell) {
    return cell.changedAt() > 0 && cell.latest() == null;
  }
}

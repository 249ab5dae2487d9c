package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Lineage.LastWrite;
import io.freshet.model.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EndedLives} of a group that holds children. Each child has its own last write, so an
 * earlier life's block is lifted only by a write of that child, or by a complete list.
 *
 * @param written the life of the stored children; null if it is not known
 */
record EndedChildren(Step step, Cell cell, @Nullable Life written) {
  private static final int MOST_HARMLESS = 64;

  /** Children that named no life are the present item's, and so follow every ended life. */
  private static final Life PRESENT = new Life(Version.of(Long.MAX_VALUE));

  private static final Comparator<LastWrite> NEWEST_FIRST =
      Comparator.comparing((LastWrite write) -> write.life().start())
          .thenComparing(LastWrite::version)
          .thenComparingLong(LastWrite::child)
          .reversed();

  /** The remembered writes, with those of the stored children. */
  List<LastWrite> withStored() {
    return remembering(stored());
  }

  /** The remembered writes, with those of an ended life's line. */
  List<LastWrite> with(Change.Children line, Life life) {
    Version whole = line.extent() == Extent.ALL ? line.version() : null;
    return remembering(unpassed(writesOf(life, line.children(), whole)));
  }

  /** Those of some writes that the stored children have not passed. */
  List<LastWrite> unpassed(List<LastWrite> writes) {
    return writes.stream().filter(passedBy(stored()).negate()).toList();
  }

  private List<LastWrite> stored() {
    Fields value = step.valueOf(cell);
    return writesOf(
        requireNonNullElse(written, PRESENT),
        ChildList.read(value),
        new ChildList.Cursor(value).header().floor());
  }

  private List<LastWrite> writesOf(Life life, List<Child> children, @Nullable Version whole) {
    List<LastWrite> writes = new ArrayList<>();
    if (whole != null) {
      writes.add(new LastWrite(life, whole, false));
    }
    for (Child child : children) {
      long key = Hashing.farmHashFingerprint64().hashString(child.key(), UTF_8).asLong() >>> 2 | 1;
      writes.add(
          new LastWrite(
              life, child.version(), new Lives(step).hides(cell.group(), child.fields()), key));
    }
    return writes;
  }

  private List<LastWrite> remembering(List<LastWrite> more) {
    List<LastWrite> all =
        Stream.concat(cell.marks().lineage().ended().stream(), more.stream()).distinct().toList();
    List<LastWrite> left =
        all.stream().filter(passedBy(all).negate()).sorted(NEWEST_FIRST).toList();
    return Stream.concat(
            left.stream().filter(LastWrite::hides),
            left.stream().filter(write -> !write.hides()).limit(MOST_HARMLESS))
        .toList();
  }

  private static Predicate<LastWrite> passedBy(List<LastWrite> writes) {
    Map<Long, List<LastWrite>> byChild =
        writes.stream().collect(Collectors.groupingBy(LastWrite::child));
    return write ->
        Stream.of(0L, write.child())
            .flatMap(child -> byChild.getOrDefault(child, List.of()).stream())
            .anyMatch(other -> !other.equals(write) && other.passes(write));
  }
}

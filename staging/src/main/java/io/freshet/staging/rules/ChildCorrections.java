package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Corrections} of a group that holds children. A correction undoes the wrong version in
 * the children and in their floor, and is then written as any other line.
 */
record ChildCorrections(Step step, GroupSpec group, Cell cell) {

  Decision correct(Change.Correct correct) {
    if (correct.fence() >= step.sequence()) {
      return Decision.invalid("the fence is ahead of this cluster, so it was taken on another");
    }
    Change.Children line = Change.Children.of(correct);
    Cell undone =
        cell.writtenAt() > correct.fence()
            ? null
            : cell.version() == null ? withoutFloor(correct) : undone(correct, line);
    if (undone == null) {
      Decision copy = correct.fence() < cell.changedAt() ? refusal(line) : null;
      return copy != null ? copy : new ChildRules(step, group, cell).write(line);
    }
    return new ChildRules(step, group, undone).rewrite(line);
  }

  /** The cell without what the correction replaces; null if that is nothing. */
  private @Nullable Cell undone(Change.Correct correct, Change.Children line) {
    Set<String> named = line.children().stream().map(Child::key).collect(Collectors.toSet());
    Fields stored = step.valueOf(cell);
    ChildList.Cursor old = new ChildList.Cursor(stored);
    ChildList.Builder out = new ChildList.Builder(group, old);
    Version highest = line.version();
    while (old.next()) {
      Child child = old.child();
      boolean isWrong = isWrong(child.version(), correct) && (old.isBulk() || !step.bulk());
      if (isWrong && (line.extent() == Extent.ALL || named.contains(child.key()))) {
        continue;
      }
      if (isWrong && correct.replaces() != null && child.version().isAfter(line.version())) {
        // Another line had the same mistake, and its own correction would come after this fence.
        out.add(
            new Child(child.key(), line.version(), child.state(), child.fields()),
            old.isBulk(),
            old.knownWidth());
      } else {
        out.copy();
        highest = Version.max(highest, child.version());
      }
    }
    ChildList.Header header = old.header();
    Version floor = header.floor();
    if (floor != null && !line.version().isAfter(floor)) {
      boolean mayOpen = header.ties() == ChildList.Ties.ALL || !step.bulk();
      if (!mayOpen || !(isWrong(floor, correct) || floor.equals(line.version()))) {
        // The line would lose to that complete list, and leave nothing in the children's place.
        return null;
      }
      header =
          new ChildList.Header(
              line.version(), header.debt(), header.order(), ChildList.Ties.after(step.bulk()));
    }
    highest = Version.max(highest, header.floor());
    Fields value = out.build(header);
    if (value.equals(stored)) {
      return null;
    }
    Marks marks = cell.marks().withVersions(highest, cell.marks().shown());
    Version wrong = cell.sourceVersion();
    if (wrong != null && wrong.isAfter(highest)) {
      marks =
          marks.withReplaced(
              new Corrections(step, cell)
                  .remembering(
                      new Marks.Replaced(wrong, digest(ChildList.read(stored), wrong), null)));
    }
    return cell.withFields(value).withMarks(marks);
  }

  /** A cell without children keeps the version of those that a deleted item had. */
  private @Nullable Cell withoutFloor(Change.Correct correct) {
    Version floor = cell.statedVersion();
    return floor == null || step.bulk() || !isWrong(floor, correct)
        ? null
        : cell.withMarks(cell.marks().withVersions(null, cell.highestShown()));
  }

  private static boolean isWrong(Version version, Change.Correct correct) {
    return !correct.version().isAfter(version)
        && version.equals(Objects.requireNonNullElse(correct.replaces(), version));
  }

  /** The answer to what may be a copy of the replaced line; null for any other. */
  @Nullable Decision refusal(Change.Children line) {
    if (cell.marks().replaced().stream()
        .noneMatch(replaced ->
            line.version().equals(replaced.version())
                && digest(line.children(), line.version()) == replaced.digest())) {
      return null;
    }
    String reason =
        "a correction replaced these very children at version %s; if they are right now, send them as a correction with a new fence"
            .formatted(line.version());
    return new Decision(Outcome.CONFLICT, cell.sourceVersion(), null, List.of(), null, reason);
  }

  /**
   * Of the children at one version, in any order. It is negative, as it goes by the fields' names.
   */
  private int digest(List<Child> children, Version version) {
    int sum = 0;
    for (Child child : children) {
      if (child.version().equals(version)) {
        sum += hash(child.key(), child.state());
        for (FieldSpec field : group.fields()) {
          Object value = child.fields().get(field.id());
          sum += value == null ? 0 : hash(child.key(), field.name(), value);
        }
      }
    }
    return sum | Integer.MIN_VALUE;
  }

  private static int hash(Object... parts) {
    return Hashing.murmur3_32_fixed().hashString(List.of(parts).toString(), UTF_8).asInt();
  }
}

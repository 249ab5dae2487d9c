package io.freshet.staging.shard;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a write that was applied before. A client that knows the value which it wrote may
 * expect the answer's version next, so that must not be one which another writer has made since.
 */
final class Resends {
  private Resends() {}

  static Decision answer(Change change, Rows.Held held) {
    Cell cell = held.row.cell(change.group());
    boolean stands =
        switch (change) {
          case Change.Expect expect ->
              isNext(cell.version(), expect.expected())
                  && expect.fields().equals(cell.valueOrEmpty(held));
          case Change.Patch patch -> holds(cell.valueOrEmpty(held), patch.fields());
          // The sender of an add never knows the value.
          default -> true;
        };
    return stands || cell.version() == null
        ? Decision.unchanged(Outcome.DUPLICATE, cell.version())
        : new Decision(
            Outcome.DUPLICATE,
            null,
            null,
            List.of(),
            null,
            "the group has been written since, and is at version " + cell.version());
  }

  private static boolean isNext(@Nullable Version version, @Nullable Version expected) {
    return version != null && version.part(0) - 1 == (expected == null ? 0 : expected.part(0));
  }

  private static boolean holds(Fields value, Fields patch) {
    return IntStream.range(0, patch.width())
        .allMatch(field -> {
          Object sent = patch.get(field);
          return sent == null
              || Objects.deepEquals(sent instanceof Fields.Marker ? null : sent, value.get(field));
        });
  }
}

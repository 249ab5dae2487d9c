package io.freshet.sources.postgres;

import com.google.common.base.CharMatcher;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import org.jspecify.annotations.Nullable;

/** Reads the dead letter of a DELETE that left a parent's ban standing. */
final class Pardons {
  private Pardons() {}

  /** Any other letter stays as it is. */
  static Reading reread(Context context, Letter letter) throws InterruptedException {
    Reading unread = letter.unread();
    GroupSpec group = context.configuration().group(letter.group());
    ItemId parent = group == null ? null : parentOf(letter, group);
    if (group == null || parent == null) {
      return unread;
    }
    Cell cell = Task.await(context.read(parent, group.id())).cell(group.id());
    Version removedAt = cell.sourceVersion();
    if (!cell.marks().gone() || removedAt == null) {
      // The parent has a row again.
      return Reading.skipped(unread.event());
    }
    return context.configuration().keepsBans(group)
        ? unread
        : Reading.of(unread.event(), new Change.Remove(parent, group.id(), removedAt));
  }

  /** Such a letter names no item. Its event is the id alone, and its reason may be cut short. */
  private static @Nullable ItemId parentOf(Letter letter, GroupSpec group) {
    if (letter.item() != null || !letter.whole()) {
      return null;
    }
    String id =
        Json.MAPPER
            .readTree(letter.event())
            .valueStream()
            .findFirst()
            .map(value -> value.asString(""))
            .orElse("");
    try {
      ItemId parent = ItemId.of(id);
      return Context.banStands(group, parent)
              .startsWith(CharMatcher.is('.').trimTrailingFrom(letter.reason()))
          ? parent
          : null;
    } catch (InvalidInputException e) {
      return null;
    }
  }
}

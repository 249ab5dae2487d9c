package io.freshet.sources.stream;

import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a tombstone refuses though they look like live items. Each is a dead letter until
 * an operator replays it as a new item, or its source deletes the id again. So that such a delete
 * can find them, the letters of one id share the start of their positions.
 */
record RefusedRows(DeadLetters letters, int owner) {
  static final String REASON = "the item was deleted at version ";

  static String prefix(ItemId id) {
    return "deleted-" + Hashing.farmHashFingerprint64().hashBytes(id.utf8()) + "-";
  }

  /** Gives the rejections that a wave's outcomes call for, and drops the letters they outdate. */
  Map<Event, Rejection> review(List<Batch.Entry> entries, List<WriteResult> results)
      throws InterruptedException {
    Map<Event, Rejection> refused = new LinkedHashMap<>();
    Boolean hasLetters = null;
    for (int i = 0; i < entries.size(); i++) {
      Change change = entries.get(i).change();
      Event event = entries.get(i).event();
      WriteResult result = results.get(i);
      Outcome outcome = result.outcome();
      if (change.group() != owner
          || !(outcome == Outcome.DELETED || (outcome == Outcome.DUPLICATE && change.deletes()))) {
        continue;
      }
      hasLetters = hasLetters != null ? hasLetters : !letters.isEmpty();
      if (change.deletes()) {
        if (hasLetters) {
          dropBefore(change.id(), event);
        }
      } else if (change instanceof Change.Versioned row
          && (row.version().isAfter(result.version())
              || event.mayBeOfANewItem()
              || (hasLetters && !lettersOf(row.id()).isEmpty()))) {
        refused.put(event, rejection(row, result.version()));
      }
    }
    return refused;
  }

  static Rejection rejection(Change.Versioned row, @Nullable Version deletedAt) {
    String reason =
        REASON
            + deletedAt
            + ", and a delete is final. If this row is a new item, replay with --as-new";
    return new Rejection(row.id(), row.group(), row.version(), reason, Rejection.Kind.DELETED);
  }

  private void dropBefore(ItemId id, Event delete) throws InterruptedException {
    List<Letter> older;
    do {
      older =
          lettersOf(id).stream()
              .filter(each ->
                  each.eventPosition().startsWith(ImportedRow.POSITION)
                      || delete.follows(each.eventPosition()))
              .toList();
      letters.remove(older);
    } while (!older.isEmpty());
  }

  /** The first few. */
  private List<Letter> lettersOf(ItemId id) throws InterruptedException {
    return letters.list(prefix(id), 16).stream()
        .filter(letter -> id.toString().equals(letter.item()))
        .filter(letter -> letter.position().startsWith(prefix(id)))
        .toList();
  }
}

package io.freshet.sources.stream;

import com.google.common.collect.Sets;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Task;
import io.freshet.staging.LetterStore;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Removes the dead letters of deleted items and parents. Unlike a discard it ends no hold, so a
 * garbled takedown goes on binding the id. It blocks.
 */
public final class ErasedLetters {
  private static final int PAGE = 500;

  /** Says whether a letter goes. */
  private interface Choice {
    boolean takes(Letter letter) throws InterruptedException;
  }

  private final Staging staging;
  private final Configuration configuration;

  public ErasedLetters(Staging staging, Configuration configuration) {
    this.staging = staging;
    this.configuration = configuration;
  }

  /** Those whose letters may be, or may have been, in some shard's files. */
  public Set<String> sources() throws InterruptedException {
    return Sets.union(
        configuration.sources().keySet(), Set.copyOf(Task.await(staging.letters().sources())));
  }

  /** Removes every letter of a name in some groups, and gives how many there were. */
  public int removeAllOf(ItemId name, IntPredicate groups) throws InterruptedException {
    return remove(letter -> name.toString().equals(letter.item()) && groups.test(letter.group()));
  }

  /** Removes those that a delete has overtaken. Any other may be of a row that its source has. */
  public void removeOvertaken() throws InterruptedException {
    remove(letter -> letter.item() != null && !letter.isRefusedRow() && isOvertaken(letter));
  }

  private boolean isOvertaken(Letter letter) throws InterruptedException {
    GroupSpec group = configuration.group(letter.group());
    Version withheld = letter.withheld() == null ? null : Version.of(letter.withheld());
    if (group != null && group.link() != null) {
      Cell parent =
          Task.await(staging.readParent(group.id(), letter.target().id())).cell(group.id());
      return parent.marks().gone() && (withheld == null || !withheld.isAfter(parent.latest()));
    }
    Row row = Task.await(staging.read(letter.target().id()));
    return row.isDeleted()
        && (letter.group() != configuration.owner()
            || (withheld != null && !withheld.isAfter(row.deletedAt())));
  }

  private int remove(Choice choice) throws InterruptedException {
    LetterStore store = staging.letters();
    int removed = 0;
    for (String source : Task.await(store.sources())) {
      for (List<LetterStore.Entry> page = Task.await(store.list(source, "", PAGE));
          !page.isEmpty();
          page = Task.await(store.list(source, page.getLast().position(), PAGE))) {
        List<String> positions = new ArrayList<>();
        for (LetterStore.Entry entry : page) {
          Letter letter = DeadLetters.decode(entry);
          if (!letter.isChore() && choice.takes(letter)) {
            positions.add(entry.position());
          }
        }
        if (!positions.isEmpty()) {
          Task.await(store.remove(source, positions));
          removed += positions.size();
        }
      }
    }
    return removed;
  }
}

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
import io.freshet.staging.rules.Erasures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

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

  /**
   * Removes every letter of some deleted rows that have one name. With an item go the letters of
   * all deleted children, since those no longer say whose they were.
   */
  public void removeAllOf(ItemId name, List<ItemId> rows) throws InterruptedException {
    boolean hasItem = rows.contains(name);
    remove(letter -> {
      if (letter.item() == null) {
        return false;
      }
      GroupSpec group = Erasures.specOf(configuration, letter.group());
      if (group != null && namesChildren(group)) {
        return hasItem && isOvertaken(letter);
      }
      return name.toString().equals(letter.item())
          && (rows.contains(rowApart(letter))
              || (hasItem
                  && (group == null || group.link() == null)
                  && cellApart(letter).latest() == null));
    });
  }

  /**
   * Removes those that a delete has overtaken, and gives how many there were. Any other may be of a
   * row that its source has.
   */
  public int removeOvertaken() throws InterruptedException {
    return remove(letter -> letter.item() != null && !letter.isRefusedRow() && isOvertaken(letter));
  }

  /** PostgreSQL's letters of children name their item. */
  private boolean namesChildren(GroupSpec group) {
    return group.many() && "kafka".equals(configuration.connectorOf(group));
  }

  private static ItemId rowApart(Letter letter) {
    return ItemId.apart(letter.group(), letter.target().id().utf8());
  }

  private Cell cellApart(Letter letter) throws InterruptedException {
    return Task.await(staging.readParent(letter.group(), letter.target().id()))
        .cell(letter.group());
  }

  private boolean isOvertaken(Letter letter) throws InterruptedException {
    GroupSpec group = Erasures.specOf(configuration, letter.group());
    Version withheld = letter.withheld() == null ? null : Version.of(letter.withheld());
    Cell apart = cellApart(letter);
    if (apart.latest() != null
        || (group != null && (group.link() != null || namesChildren(group)))) {
      return apart.marks().gone() && (withheld == null || !withheld.isAfter(apart.latest()));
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

package io.freshet.sources.postgres;

import io.freshet.model.CaseFolding;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how a source spells the ids of its items, and of its parents whose bans outlast their
 * rows. Which way {@link Spelling} chooses depends on the tables, and a change gives every item
 * whose id has a capital another id, apart from its takedowns and its other writers' groups. So a
 * change waits for the operator.
 */
public final class IdSpelling {
  /**
   * @param wanted what the tables call for now; the same if nothing is to be decided
   */
  public record Choice(Foldings inUse, Foldings wanted) {}

  /**
   * @param items null if the source has had no table of items
   * @param parents by linked group
   */
  public record Foldings(@Nullable CaseFolding items, Map<Integer, CaseFolding> parents) {
    /** These, and the other's where these have none. */
    Foldings or(Foldings other) {
      Map<Integer, CaseFolding> all = new TreeMap<>(other.parents);
      all.putAll(parents);
      return new Foldings(items != null ? items : other.items, all);
    }
  }

  private final Stored<Choice> stored;
  private final String source;

  IdSpelling(Context context, String source) {
    this.source = source;
    stored = of(context, source);
  }

  public static Stored<Choice> of(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/id-spelling/" + source, Choice.class);
  }

  /**
   * @throws InvalidInputException if the tables would be staged under other ids than before
   */
  void requireUnchanged(List<Table> tables) throws InterruptedException {
    CaseFolding ofItems = null;
    Map<Integer, CaseFolding> ofParents = new TreeMap<>();
    for (Table table : tables) {
      CaseFolding folding = table.columns().getFirst().folding();
      if (table.group().link() == null) {
        ofItems = folding;
      } else if (table.group().keepsBans()) {
        ofParents.put(table.group().id(), folding);
      }
    }
    Foldings now = new Foldings(ofItems, ofParents);
    Choice choice =
        stored.update(old ->
            old == null
                ? new Choice(now, now)
                : new Choice(old.inUse().or(now), now.or(old.inUse())));
    if (choice.inUse().items() != choice.wanted().items()) {
      throw refusal(
          "the items' ids",
          ofItems,
          "An item whose id changes loses its takedowns and what other writers gave it");
    }
    for (Table table : tables) {
      int group = table.group().id();
      if (choice.inUse().parents().get(group) != choice.wanted().parents().get(group)) {
        throw refusal(
            "the ids of " + table.group().name(),
            ofParents.get(group),
            "A ban that has outlasted its row no longer holds if its parent's id changes");
      }
    }
  }

  private InvalidInputException refusal(String ids, @Nullable CaseFolding wanted, String harm) {
    return new InvalidInputException(
        "with these tables %s would %s. %s. Undo the change, or accept that with `freshet sources resume %s`"
            .formatted(
                ids,
                wanted == CaseFolding.NONE ? "no longer be in lower case" : "be in lower case",
                harm,
                source));
  }

  /** Says whether there was a change to accept. */
  boolean accept() throws InterruptedException {
    Choice choice = stored.get();
    if (choice == null || choice.inUse().equals(choice.wanted())) {
      return false;
    }
    stored.update(_ -> new Choice(choice.wanted(), choice.wanted()));
    return true;
  }
}

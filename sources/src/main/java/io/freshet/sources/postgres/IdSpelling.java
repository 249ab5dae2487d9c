package io.freshet.sources.postgres;

import io.freshet.model.CaseFolding;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Optional;

/**
 * Remembers how a source spells its items' ids. Which way {@link Spelling} chooses depends on the
 * tables, and a change gives every item whose id has a capital another id, apart from its takedowns
 * and its other writers' groups. So a change waits for the operator.
 */
public final class IdSpelling {
  /**
   * @param wanted what the tables call for now; the same if nothing is to be decided
   */
  public record Choice(CaseFolding inUse, CaseFolding wanted) {}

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
    Optional<CaseFolding> ofItems =
        tables.stream()
            .filter(table -> table.group().link() == null)
            .map(table -> table.columns().getFirst().folding())
            .findFirst();
    if (ofItems.isEmpty()) {
      return;
    }
    CaseFolding wanted = ofItems.get();
    Choice choice = stored.update(old -> new Choice(old == null ? wanted : old.inUse(), wanted));
    if (choice.inUse() != wanted) {
      throw new InvalidInputException(
          ("with these tables the items' ids would %s. An item whose id changes loses its takedowns"
                  + " and what other writers gave it. Undo the change, or accept that with"
                  + " `freshet sources resume %s`")
              .formatted(
                  wanted == CaseFolding.NONE ? "no longer be in lower case" : "be in lower case",
                  source));
    }
  }

  /** Says whether there was a change to accept. */
  boolean accept() throws InterruptedException {
    Choice choice = stored.get();
    if (choice == null || choice.inUse() == choice.wanted()) {
      return false;
    }
    stored.update(_ -> new Choice(choice.wanted(), choice.wanted()));
    return true;
  }
}

package io.freshet.sources.stream;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.audit.Check;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A kind of source with its settings read: one entry under {@code sources}. */
public interface Source {
  /** The entry's {@code type}. */
  String kind();

  List<GroupSpec> groups();

  /** Starts the connector, which keeps trying until it is closed. */
  Running start(Context context, Activity activity);

  /**
   * Contacts the server, and says what would keep the connector from working.
   *
   * @param planned what the fixes for earlier sources would create; this adds its own
   */
  List<Problem> check(Secrets secrets, Set<String> planned);

  /**
   * Runs what it can of the connector's code, so that this node would take over quickly. It changes
   * nothing on the server, stages nothing, and does not disturb the running connector.
   */
  default void practise(Context context, Secrets secrets) throws Exception {
    var _ = check(secrets, new HashSet<>());
  }

  /**
   * Reads a dead letter's event again, under the present settings.
   *
   * @throws InvalidInputException if it still cannot be used
   */
  List<Change> reread(Context context, JsonNode event) throws InterruptedException;

  /**
   * The owner group's change for each letter of a row that a tombstone refused, which an operator
   * has declared a new item. A source that can read the row as it is now should do that.
   *
   * @return in the letters' order; a delete for a row that is gone, and null for one that cannot be
   *     used
   */
  default List<@Nullable Change> recreate(Context context, List<Letter> letters)
      throws InterruptedException {
    List<@Nullable Change> changes = new ArrayList<>();
    for (Letter letter : letters) {
      changes.add(letter.rereadBy(this, context));
    }
    return changes;
  }

  /** The way to compare one of its groups with the source, if the source can be read back. */
  default Optional<Check> audit(Context context, GroupSpec group, Activity activity) {
    return Optional.empty();
  }

  /** Lets a paused connector go on. */
  default void resume(Context context) throws InterruptedException {
    throw new InvalidInputException("a " + kind() + " source never pauses");
  }

  /** Frees what the source holds on its server, once it has left the configuration. */
  default void retire(Context context, Secrets secrets) throws Exception {}

  /** Something wrong on a server, and how to put it right. */
  record Problem(String what, String fix) {}
}

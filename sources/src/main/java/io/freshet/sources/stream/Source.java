package io.freshet.sources.stream;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.LocalTimes;
import io.freshet.sources.audit.Check;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A kind of source with its settings read: one entry under {@code sources}. To add a kind,
 * implement the much smaller {@code Connector}, for which {@code DrivenSource} implements this.
 */
public interface Source {
  /** The entry's {@code type}. */
  String kind();

  List<GroupSpec> groups();

  /**
   * Refuses a new setting that would give wrong answers. One that is in force stays allowed. It may
   * contact the server.
   *
   * @param earlier the entry as it is in force; missing if there is none
   * @throws InvalidInputException naming the cause and the place
   */
  default void requireSoundAfter(JsonNode earlier) {}

  /**
   * The same for what a change of any other part of the configuration may bring about.
   *
   * @param present the configuration in force, if there is one
   */
  default void requireSoundBeside(@Nullable Configuration present) {}

  /**
   * The part of that which refuses a cluster's first configuration too: a source whose events can
   * never show what is right.
   *
   * @param mayAsk whether it may contact a server
   */
  default void requireDecidable(boolean mayAsk) {}

  /**
   * What would close searches under this release's defaults though no gap is open for it yet, each
   * with a remedy that is possible before the upgrade is finished. It may contact the server.
   */
  default List<Problem> obstaclesToNewDefaults(Context context) throws InterruptedException {
    return List.of();
  }

  /** Takes over what the entry of this name had learned under the configuration before. */
  default void succeed(Source earlier) {}

  /**
   * Whether its database may join this group's rows to items whose ids are in another case. A
   * connector that has to ask the database completes it once it has started.
   */
  default Future<Boolean> mayIgnoreCaseOfIds(GroupSpec group) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Refuses a change if it can tell that one of these bounds of {@code serve} would get times
   * without a zone. It may contact the server.
   */
  default void requireZonesFor(Collection<FieldRef> newBounds) {}

  /** The context in which the ids of its events and its letters are written and read. */
  default Context viewOf(Context cluster, Activity activity) {
    return cluster;
  }

  /** Starts the connector, which keeps trying until it is closed. */
  Running start(Context context, Activity activity, Errands errands);

  /** Does what its connector has sent to this node, and gives the receipt. */
  Object runErrand(Context context, Activity activity, ByteString order, Errands.Sender sender)
      throws Exception;

  /**
   * Contacts the server, and says what would keep the connector from working.
   *
   * @param planned what the fixes for earlier sources would create; this adds its own
   */
  List<Problem> check(Secrets secrets, Set<String> planned);

  /** What {@link #check} cannot see under these settings, and how to let it. */
  default Optional<Problem> unchecked() {
    return Optional.empty();
  }

  /** Whether its operator has said that it is to be trusted where it cannot be checked. */
  default boolean isWaived() {
    return false;
  }

  /**
   * Refuses what this source newly takes on trust. It is asked only once the upgrade to release
   * 0.7.0 is finished, since the remedies cannot be stored before.
   *
   * @param earlier the source of this name that is in force
   * @param mayAsk whether it may contact servers
   * @throws InvalidInputException naming the cause and the place
   */
  default void requireCheckedAfter(@Nullable Source earlier, boolean mayAsk) {}

  /**
   * Runs what it can of the connector's code, so that this node would take over quickly. It changes
   * nothing on the server, stages nothing, and does not disturb the running connector.
   */
  default void practise(Context context, Secrets secrets) throws Exception {
    var _ = check(secrets, new HashSet<>());
  }

  /** Reads dead letters' events again, under the present settings, in the letters' order. */
  default List<Reading> reread(Context context, List<Letter> letters) throws InterruptedException {
    return letters.stream().map(Letter::unread).toList();
  }

  /**
   * The same for a replay, which may be the first to understand an event, and must then do more.
   */
  default List<Reading> rereadToReplay(Context context, Activity activity, List<Letter> letters)
      throws InterruptedException {
    return reread(context, letters);
  }

  /** Whether it is a delete that a later event of its row may show to be half of an update. */
  default boolean mayBeHalfOfAnUpdate(Reading reading) {
    return false;
  }

  /** The readings, judged by what staging holds now where their events alone do not say enough. */
  default List<Reading> completed(Context context, List<Reading> readings)
      throws InterruptedException {
    return readings;
  }

  /**
   * The owner group's change for each letter of a row that a tombstone refused, which an operator
   * has declared a new item, if the source can read the row as it is now.
   *
   * @return in the letters' order; a delete for a row that is gone, and null to go by the letter
   */
  default List<@Nullable Change> recreate(Context context, List<Letter> letters)
      throws InterruptedException {
    return Collections.nCopies(letters.size(), null);
  }

  /** The way to compare one of its groups with the source, if the source can be read back. */
  default Optional<Check> audit(Context context, GroupSpec group, Activity activity) {
    return Optional.empty();
  }

  /** Lets a paused connector go on. */
  default void resume(Context context) throws InterruptedException {
    throw new InvalidInputException("a " + kind() + " source never pauses");
  }

  /** Something wrong on a server, and how to put it right. */
  record Problem(String what, String fix) {
    /** That of a column without a zone which fills a bound of {@code serve} that has none. */
    public static Problem ofZone(String column, FieldSpec field) {
      return new Problem(
          column + " has times without a zone, which decide when items are served",
          LocalTimes.remedyFor(field.name()));
    }

    @Override
    public String toString() {
      return what + "; " + fix;
    }

    /** A problem if the field's type is none of those that the column can fill. */
    public static Optional<Problem> ofColumn(
        String column, String type, Predicate<FieldType> canFill, FieldSpec field) {
      if (canFill.test(field.type())) {
        return Optional.empty();
      }
      return Optional.of(
          new Problem(
              "%s is of type %s, which can never fill the %s field %s"
                  .formatted(column, type, field.type().label(), field.name()),
              Stream.of(FieldType.values())
                  .filter(canFill)
                  .map(FieldType::label)
                  .collect(
                      Collectors.joining(
                          ", ",
                          "map another column, or give the field one of these types: ",
                          ""))));
    }
  }
}

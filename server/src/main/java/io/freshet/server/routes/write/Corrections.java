package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.Parents;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Makes corrections of the puts and the children of a request that has {@code correct=FENCE}. */
final class Corrections implements UnaryOperator<Change> {
  private final Configuration configuration;
  private final ToLongFunction<ItemId> fence;
  private final UnaryOperator<@Nullable Version> wrongVersion;

  /**
   * @param fence gives its sequence in the shard of an item
   * @param replaces the wrong values' version, {@code any}, or null for each line's own
   */
  Corrections(
      Configuration configuration, ToLongFunction<ItemId> fence, @Nullable String replaces) {
    Version named = replaces == null || replaces.equals("any") ? null : parse(replaces);
    this.configuration = configuration;
    this.fence = fence;
    this.wrongVersion = own -> replaces == null ? own : named;
  }

  private static Version parse(String replaces) {
    try {
      return VersionJson.read(Json.MAPPER.readTree(replaces));
    } catch (JacksonException | InvalidInputException e) {
      throw new InvalidInputException("replaces must be a version, such as 7 or [1,7], or any");
    }
  }

  @Override
  public Change apply(Change change) {
    Change line = change.lifeless();
    if (line instanceof Change.Children some) {
      line =
          new Change.Put(
              some.id(),
              some.group(),
              some.version(),
              some.asValue(requireNonNull(configuration.group(some.group()))));
    }
    if (!(line instanceof Change.Put put)) {
      return change;
    }
    boolean linked = requireNonNull(configuration.group(put.group())).link() != null;
    return new Change.Correct(
            put.id(),
            put.group(),
            put.version(),
            put.fields(),
            fence.applyAsLong(linked ? Parents.address(put).id() : put.id()),
            wrongVersion.apply(put.version()))
        .in(change.life());
  }
}

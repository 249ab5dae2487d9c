package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.freshet.control.ClusterMap;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.server.routes.Fences;
import io.freshet.staging.rules.Parents;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one complete import, in its writes and in its sweep.
 *
 * @param precedesExport whether the fence is from before the source was read, and not only from
 *     before the rows were sent
 */
record ReloadToken(Fence fence, long beganAtMillis, boolean precedesExport) {
  private static final Pattern TEXT = Pattern.compile("([ei])([0-9]{1,18})~(.+)");

  static ReloadToken read(ClusterMap map, @Nullable String text) {
    Matcher parts = TEXT.matcher(Strings.nullToEmpty(text));
    if (!parts.matches()) {
      throw new InvalidInputException("reload must be what POST /v1/reloads gave");
    }
    return new ReloadToken(
        Fences.whole(map, "reload", Fences.read(map, parts.group(3))),
        Long.parseLong(parts.group(2)),
        parts.group(1).equals("e"));
  }

  String write(ClusterMap map) {
    return (precedesExport ? "e" : "i") + beganAtMillis + "~" + Fences.write(map, fence);
  }

  /** A row that was read after its withdrawal ends that, even at the same version. */
  Change meaning(ClusterMap map, Configuration configuration, Change row) {
    if (!precedesExport || !(row.lifeless() instanceof Change.Put put)) {
      return row;
    }

    return new Change.Found(
            put.id(),
            put.group(),
            put.version(),
            put.fields(),
            sequenceFor(map, configuration, put))
        .in(row.life());
  }

  /** A mark counts from its export's fence, so that it keeps no row from a later export's sweep. */
  Change markOf(ClusterMap map, Configuration configuration, Change row) {
    Change.Seen mark = new Change.Seen(row.id(), row.group());
    return precedesExport
        ? new Change.Seen(row.id(), row.group(), sequenceFor(map, configuration, mark) + 1)
        : mark;
  }

  private long sequenceFor(ClusterMap map, Configuration configuration, Change row) {
    boolean linked = requireNonNull(configuration.group(row.group())).link() != null;
    return map.sharding()
        .sequenceOf(fence, map.shardOf(linked ? Parents.address(row).id() : row.id()));
  }
}

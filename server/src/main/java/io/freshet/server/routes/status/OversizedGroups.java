package io.freshet.server.routes.status;

import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.server.security.Grant;
import io.freshet.staging.Staging;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the values that are past a group's limit. Their items may be hidden ones. */
final class OversizedGroups {
  private OversizedGroups() {}

  static Stream<String> problems(
      ClusterMap map, List<Optional<Staging.ShardStatus>> statuses, Grant grant) {
    return statuses.stream()
        .flatMap(Optional::stream)
        .flatMap(status ->
            status.oversized().stream()
                .flatMap(value ->
                    Stream.ofNullable(problem(map.configuration(), status.shard(), value, grant))));
  }

  private static @Nullable String problem(
      @Nullable Configuration configuration, int shard, Staging.Oversized value, Grant grant) {
    GroupSpec group = configuration == null ? null : configuration.group(value.group());
    String of = grant.isAdmin() ? Names.quote(value.id().toString()) : "an item";
    String size = " of " + of + " has " + value.bytes() + " bytes";
    String split = "shard " + shard + " cannot be split";
    if (group == null) {
      return value.stopsSplits()
          ? "a removed group" + size + ", so " + split + "; delete the item and create it again"
          : null;
    }
    return "group "
        + group.name()
        + size
        + ", so it is pending"
        + (value.stopsSplits() ? " and " + split : "")
        + "; write it again within the limit of 2 MiB";
  }
}

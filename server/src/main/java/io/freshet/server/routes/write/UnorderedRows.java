package io.freshet.server.routes.write;

import io.freshet.model.Change;
import io.freshet.model.Gap;
import io.freshet.model.Outcome;
import io.freshet.model.Proof;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Orders the bulk rows whose versions do not. Only its fence shows such a row to be the newer.
 *
 * @param ofLogs the groups whose versions are positions in a database's log, so a row's own goes
 *     below them all
 * @param withGaps those of which a lost change may have kept its version
 */
record UnorderedRows(Set<Integer> ofLogs, Set<Integer> withGaps) {
  private static final Version LOWEST = Version.of(0);

  static UnorderedRows of(Configuration configuration, List<Gap> gaps) {
    return new UnorderedRows(
        configuration.groups().stream()
            .filter(configuration::isOrderedByLog)
            .map(GroupSpec::id)
            .collect(Collectors.toSet()),
        gaps.stream()
            .filter(gap -> gap.kind().isEndedBy(Proof.RELOAD))
            .map(Gap::group)
            .collect(Collectors.toSet()));
  }

  /** Imported rows keep their order among each other. */
  Change lowered(Change row) {
    if (!(row.lifeless() instanceof Change.Put put)
        || !ofLogs.contains(put.group())
        || put.version().part(0) == 0) {
      return row;
    }
    boolean fits = put.version().size() < VersionJson.MAX_SOURCE_PARTS;
    return row.around(put.at(fits ? LOWEST.append(put.version()) : LOWEST));
  }

  /** Whether a row that was not taken may still be the newer, which its fence decides. */
  boolean isForTheFence(Change row, WriteResult answer) {
    Version stored = answer.version();
    if (!(row.lifeless() instanceof Change.Found found)
        || stored == null
        || (answer.outcome() != Outcome.SUPERSEDED && answer.outcome() != Outcome.CONFLICT)) {
      return false;
    }
    Version own = found.version();
    return ofLogs.contains(row.group())
        || (withGaps.contains(row.group())
            && IntStream.range(0, own.size())
                .allMatch(part -> own.part(part) == stored.part(part)));
  }

  /** Replaces the value to which a fenced row has lost, unless that was written after the fence. */
  static Change overruling(Change row, Version stored) {
    Change.Found found = (Change.Found) row.lifeless();
    return row.around(
        new Change.Correct(row.id(), row.group(), stored, found.fields(), found.readAfter(), null));
  }
}

package io.freshet.server.routes.write;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.config.Configuration;
import io.freshet.server.routes.write.ChangeBatch.Line;
import io.freshet.staging.rules.Overtaking;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which lines of a request go to staging next. After a slice that must be resent, only takedowns
 * and deletes still go, with the lines that they take along. After a second one, none do.
 */
final class Slices {
  private final Configuration configuration;
  private final List<Line> slice = new ArrayList<>();
  private List<Line> lines;
  private int next;
  private boolean urgentMayPass;

  /**
   * @param lines all are added before the first slice is taken
   */
  Slices(Configuration configuration, List<Line> lines, boolean bulk) {
    this.configuration = configuration;
    this.lines = lines;
    this.urgentMayPass = !bulk;
  }

  int left() {
    return lines.size() - next;
  }

  /** The lines whose changes are in staging now. */
  List<Line> current() {
    return slice;
  }

  /**
   * @param parse gives a line its change, if it has one and lacks it yet
   */
  List<Line> take(int rows, int bytes, Consumer<Line> parse) {
    slice.clear();
    for (int taken = 0; left() > 0 && slice.size() < rows && taken <= bytes; ) {
      Line line = lines.get(next++);
      parse.accept(line);
      if (line.change != null) {
        slice.add(line);
        taken += line.bytes;
      }
    }
    return slice;
  }

  /** The other lines stay throttled. */
  void stop() {
    next = lines.size();
  }

  /** Call it once each line of the slice has its result. */
  void settled() {
    if (slice.stream().anyMatch(line -> line.result.outcome().asksForResend())) {
      lines = urgentMayPass ? urgentRest() : List.of();
      next = 0;
      urgentMayPass = false;
    }
  }

  private List<Line> urgentRest() {
    long now = System.currentTimeMillis();
    List<Line> unsent =
        lines.subList(next, lines.size()).stream().filter(line -> line.change != null).toList();
    Set<ItemId> items =
        unsent.stream()
            .map(Slices::changeOf)
            .filter(change -> Overtaking.isUrgent(configuration, change, now))
            .map(Change::id)
            .collect(Collectors.toCollection(HashSet::new));
    // A line that may have landed can be neither passed nor, safely, sent again.
    slice.stream()
        .filter(line -> line.result.outcome() == Outcome.UNAVAILABLE)
        .forEach(line -> items.remove(changeOf(line).id()));

    List<Line> open =
        Stream.concat(slice.stream(), unsent.stream())
            .filter(line -> line.result.outcome() == Outcome.THROTTLED)
            .filter(line -> items.contains(changeOf(line).id()))
            .toList();
    return Overtaking.urgentPlaces(configuration, open.stream().map(Slices::changeOf).toList(), now)
        .stream()
        .mapToObj(open::get)
        .toList();
  }

  static Change changeOf(Line line) {
    return requireNonNull(line.change);
  }
}

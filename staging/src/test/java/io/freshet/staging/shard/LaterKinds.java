package io.freshet.staging.shard;

import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.LogEvent;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import java.util.List;
import java.util.Random;

/** Turns some of a {@link RandomLog}'s changes into the kinds that release 0.5.0 added. */
record LaterKinds(Random random) {
  static final String GROUPS =
      """
        offers:
          many: true
          fields: {state: keyword, price: long}
          hide_when: {state: [taken_down]}
        network:
          link: creator.name
          fields: {state: keyword, name: keyword}
          hide_when: {state: [taken_down]}
      """;

  Change revise(Change change, GroupSpec group) {
    if (group.link() != null || group.derive() != null || group.numberedByStaging()) {
      return change;
    }
    if (random.nextInt(30) == 0) {
      return new Change.Seen(change.id(), group.id());
    }
    Version version = change.unplaced() instanceof Change.Versioned own ? own.version() : null;
    if (group.many()) {
      return children(change, version == null ? Version.of(1 + random.nextInt(50)) : version);
    }
    if (version == null) {
      return change;
    }
    Change revised =
        change instanceof Change.Placed placed && random.nextBoolean() ? logged(placed) : change;
    return random.nextInt(4) == 0
        ? revised.in(new Life(Version.of(1 + random.nextInt(3))))
        : revised;
  }

  private Change children(Change change, Version version) {
    String key = "offer-" + random.nextInt(4);
    Object state = pick(new Object[] {"ok", "ok", "taken_down", Fields.Marker.KEEP});
    Child child =
        switch (random.nextInt(8)) {
          case 0 -> Child.owed(key, version);
          case 1, 2 -> Child.removed(key, version);
          default -> Child.live(key, version, Fields.of(null, state, random.nextLong(3)));
        };
    return new Change.Children(
        change.id(),
        change.group(),
        version,
        List.of(child),
        random.nextBoolean() ? Extent.SOME : pick(Extent.values()),
        random.nextInt(4) == 0 ? Version.of(version.part(0) / 2) : null);
  }

  private Change logged(Change.Placed placed) {
    LogEvent.Kind kind = placed.deletes() ? LogEvent.Kind.DELETE : pick(LogEvent.Kind.values());
    long position = placed.place().sourcePosition();
    return new Change.Placed(
        placed.change(),
        placed.place(),
        new LogEvent(kind, pick(LogEvent.Numbering.values()), position, position, false, 0));
  }

  private <T> T pick(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}

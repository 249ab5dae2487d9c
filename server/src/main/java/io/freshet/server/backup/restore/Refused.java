package io.freshet.server.backup.restore;

import java.util.List;
import java.util.stream.Stream;

/** The cells or lines that a cluster had no place for. One that is refused keeps no other out. */
public record Refused(long count, List<String> examples) {
  static final Refused NONE = new Refused(0, List.of());
  static final int NAMED = 5;

  static Refused of(List<String> reasons) {
    return new Refused(reasons.size(), reasons.stream().limit(NAMED).toList());
  }

  Refused and(Refused more) {
    return new Refused(
        count + more.count,
        Stream.concat(examples.stream(), more.examples.stream()).limit(NAMED).toList());
  }

  String describe() {
    return "%,d changes were refused, such as %s".formatted(count, String.join("; ", examples));
  }
}

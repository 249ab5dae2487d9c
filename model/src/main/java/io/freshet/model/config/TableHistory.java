package io.freshet.model.config;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which groups may still hold the versions of a PostgreSQL source that no longer fills them.
 *
 * @param groups the ids of those that such a source filled when the configuration was changed
 * @param isWhole whether every change was noted. Releases up to 0.6.0 noted none, and a backup does
 *     not say who wrote its versions
 */
public record TableHistory(Set<Integer> groups, boolean isWhole) {
  static final TableHistory UNKNOWN = new TableHistory(Set.of(), false);
  private static final TableHistory NONE = new TableHistory(Set.of(), true);

  /** A cluster's first configuration has no past. */
  public static TableHistory of(Configuration configuration) {
    return configuration.version() == 1 ? NONE : configuration.indexing().tables();
  }

  /** A configuration that is about to replace another, with that one noted. It needs level 5. */
  public static Configuration notedIn(Configuration next, Configuration present) {
    if (next.version() == present.version()) {
      // The change is being sent again, and must give the same bytes.
      return present.indexing().tables().in(next);
    }
    Set<Integer> groups = new TreeSet<>(of(present).groups);
    for (GroupSpec group : present.groups()) {
      if (present.isFilledByTable(group)) {
        groups.add(group.id());
      }
    }
    boolean isWhole = of(present).isWhole && next.restoring() != Restoring.LOADING;
    return new TableHistory(Set.copyOf(groups), isWhole).in(next);
  }

  private Configuration in(Configuration next) {
    Transition was = next.transition();
    Configuration second = was.second();
    return in(
        next,
        new Transition(
            second == null ? null : in(second, second.transition()),
            was.previous(),
            was.abandoned(),
            was.unconfirmed()));
  }

  private Configuration in(Configuration configuration, Transition transition) {
    return configuration.at(
        configuration.version(), configuration.indexing().withTables(this), transition);
  }

  static TableHistory readFrom(ByteReader in) {
    return new TableHistory(Indexing.readGroups(in), in.varint() != 0);
  }

  void writeTo(ByteWriter out) {
    Indexing.writeGroups(out, groups);
    out.varint(isWhole ? 1 : 0);
  }
}

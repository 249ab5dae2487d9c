package io.freshet.model.config;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound of {@code serve} must not guess its zone, or an embargo ends early. But up to release
 * 0.6.0 a time without a zone was in UTC, and a bound from then goes on so until it is given one.
 */
public final class ZonedBounds {
  private ZonedBounds() {}

  /**
   * A configuration that is about to be installed, with its new bounds noted. It needs level 5.
   *
   * @param present null if there is none
   */
  public static Configuration notedIn(Configuration next, @Nullable Configuration present) {
    Set<FieldRef> noted = new HashSet<>(present == null ? Set.of() : present.schedule().zoned());
    // A backup does not say which release its bounds are from.
    if (!next.restoring().isRestore()) {
      next.indexes().stream()
          .flatMap(index -> index.schedule().bounds().stream())
          .filter(bound -> present == null || !isBoundIn(present, bound))
          .forEach(noted::add);
    }
    return with(next, noted);
  }

  private static boolean isBoundIn(Configuration present, FieldRef field) {
    return Stream.concat(present.indexes().stream(), present.withRollback())
        .anyMatch(each -> each.schedule().bounds().contains(field));
  }

  /** They follow the rest of a stored configuration, and only if there are any. */
  static void writeTo(ByteWriter out, Configuration configuration) {
    configuration.schedule().zoned().stream()
        .sorted(Comparator.comparingInt(FieldRef::group).thenComparingInt(FieldRef::field))
        .forEach(bound -> out.varint(bound.group()).varint(bound.field()));
  }

  static Configuration readFrom(ByteReader in, Configuration read) {
    Set<FieldRef> noted = new HashSet<>();
    while (in.hasMore()) {
      noted.add(new FieldRef(in.varint32(), in.varint32()));
    }
    return with(read, noted);
  }

  private static Configuration with(Configuration rules, Set<FieldRef> noted) {
    if (noted.isEmpty()) {
      return rules;
    }
    Schedule schedule =
        new Schedule(rules.schedule().from(), rules.schedule().until(), Set.copyOf(noted));
    Transition was = rules.transition();
    Configuration second = was.second();
    return new Configuration(
        rules.version(),
        rules.owner(),
        appliedTo(rules.groups(), schedule),
        rules.sources(),
        rules.synonyms(),
        schedule,
        rules.yaml(),
        rules.servedYaml(),
        rules.fieldIdsUsed(),
        rules.indexing(),
        second == null
            ? was
            : new Transition(
                with(second, noted), was.previous(), was.abandoned(), was.unconfirmed()),
        rules.epoch(),
        rules.restoring());
  }

  /** The groups, with each bound told of its part. */
  static List<GroupSpec> appliedTo(List<GroupSpec> groups, Schedule schedule) {
    return groups.stream()
        .map(group ->
            !schedule.reads(group.id())
                ? group
                : group.withFields(
                    group.fields().stream()
                        .map(field -> {
                          FieldRef place = new FieldRef(group.id(), field.id());
                          LocalTimes times = field.localTimes();
                          return !schedule.bounds().contains(place)
                              ? field
                              : field.with(
                                  new LocalTimes(
                                      times.zone(),
                                      place.equals(schedule.from()),
                                      times.zone() == null && schedule.zoned().contains(place)));
                        })
                        .toList()))
        .toList();
  }

  /** The bounds that refuse a time without a zone. */
  public static List<FieldRef> needingZones(Configuration configuration) {
    return configuration.groups().stream()
        .flatMap(group ->
            group.fields().stream()
                .filter(field -> field.localTimes().needsZone())
                .map(field -> new FieldRef(group.id(), field.id())))
        .toList();
  }

  /** For an operator: the bounds that a connector fills, and whose zone is only assumed. */
  public static List<String> problemsOf(Configuration configuration) {
    return configuration.groups().stream()
        .filter(group -> configuration.connectorOf(group) != null)
        .flatMap(group ->
            group.fields().stream()
                .filter(field -> configuration.schedule().boundsIn(group.id()).contains(field.id()))
                .filter(
                    field -> field.localTimes().zone() == null && !field.localTimes().needsZone())
                .map(field ->
                    "%s.%s decides when items are served, and a time in it without a zone is taken for UTC: %s"
                        .formatted(group.name(), field.name(), LocalTimes.remedyFor(field.name()))))
        .toList();
  }
}

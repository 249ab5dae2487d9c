package io.freshet.model.config;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which search index serves a configuration, and what earlier configurations left in staging.
 *
 * @param index 0 for a cluster's first, and else the version at which its build began
 * @param retyped the groups in which some field has had another type
 * @param reshaped those, and the groups that have lost a field or changed a vector's length
 * @param ruledLate the groups that {@link LateRules} has noted
 */
public record Indexing(
    long index,
    Set<Integer> retyped,
    Set<Integer> reshaped,
    Set<Integer> ruledLate,
    TableHistory tables) {
  static final Indexing FIRST = new Indexing(0, Set.of(), Set.of(), Set.of(), TableHistory.UNKNOWN);

  /** The indexing of a new index, for a configuration that follows {@code before}. */
  static Indexing rebuilt(Configuration before, Configuration after) {
    Set<Integer> retyped = new TreeSet<>(before.indexing().retyped());
    Set<Integer> reshaped = new TreeSet<>(before.indexing().reshaped());
    for (GroupSpec group : before.groups()) {
      GroupSpec next = after.group(group.id());
      for (FieldSpec was : group.fields()) {
        FieldSpec now = next == null ? was : next.field(was.name());
        if (now == null || now.type() != was.type() || now.dimensions() != was.dimensions()) {
          reshaped.add(group.id());
        }
        if (now != null && now.type() != was.type()) {
          retyped.add(group.id());
        }
      }
    }
    return new Indexing(
        after.version(),
        Set.copyOf(retyped),
        Set.copyOf(reshaped),
        before.indexing().ruledLate(),
        before.indexing().tables());
  }

  Indexing withRuledLate(Set<Integer> groups) {
    return new Indexing(index, retyped, reshaped, Set.copyOf(groups), tables);
  }

  Indexing withTables(TableHistory other) {
    return new Indexing(index, retyped, reshaped, ruledLate, other);
  }

  static Indexing readFrom(ByteReader in, boolean withLateRules, boolean withTables) {
    return new Indexing(
        in.varint(),
        readGroups(in),
        readGroups(in),
        withLateRules ? readGroups(in) : Set.of(),
        withTables ? TableHistory.readFrom(in) : TableHistory.UNKNOWN);
  }

  void writeTo(ByteWriter out, boolean withLateRules, boolean withTables) {
    out.varint(index);
    for (Set<Integer> groups :
        withLateRules ? List.of(retyped, reshaped, ruledLate) : List.of(retyped, reshaped)) {
      writeGroups(out, groups);
    }
    if (withTables) {
      tables.writeTo(out);
    }
  }

  static void writeGroups(ByteWriter out, Set<Integer> groups) {
    out.varint(groups.size());
    new TreeSet<>(groups).forEach(out::varint);
  }

  static Set<Integer> readGroups(ByteReader in) {
    return Set.copyOf(Stream.generate(in::varint32).limit(in.varint32()).toList());
  }
}

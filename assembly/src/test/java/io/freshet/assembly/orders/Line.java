package io.freshet.assembly.orders;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * One thing that a source said about the item or about a parent.
 *
 * @param life 0 for a parent, which has no lives
 * @param key the child's key or the parent's name; empty for any other line
 * @param value null unless the line has a value
 */
record Line(Kind kind, int group, int life, int version, String key, Value value) {
  static final Comparator<Line> BY_LIFE_AND_VERSION =
      Comparator.comparingInt(Line::life).thenComparingInt(Line::version);

  enum Kind {
    PUT,
    /** A put of the owner that says {@code create}. */
    CREATE,
    /** A put that an import sends. */
    BULK,
    /** A put of one child, which removes all others. */
    COMPLETE,
    /** The stated delete of a group's row or of a child. */
    REMOVE,
    ANNOUNCE,
    /** An announcement, and the lookup's 404 that names its version. */
    NOT_FOUND,
    DELETE
  }

  /** What the first field of a value says. Where that field is a link, it names a parent. */
  enum Value {
    /** The field is absent. */
    NOTHING,
    /** A state that hides nothing, an expiry in the future, or a parent with such a value. */
    FINE,
    /** A takedown, an expiry in the past, or a parent with such a value. */
    DOWN,
    /** A harmless parent in a harmless network. */
    IN_FINE,
    /** A harmless parent in a banned network. */
    IN_DOWN,
    /** A parent whose values the history itself writes. */
    CHANGING
  }

  static Line of(Kind kind, int group, int life, int version) {
    return new Line(kind, group, life, version, "", null);
  }

  static Line put(int group, int life, int version, Value value) {
    return new Line(Kind.PUT, group, life, version, "", value);
  }

  Line as(Kind other) {
    return new Line(other, group, life, version, key, value);
  }

  Line unimported() {
    return kind == Kind.BULK ? as(Kind.PUT) : this;
  }

  /** Whether the source states its row, or that it has deleted the row. */
  boolean isStated() {
    return kind != Kind.ANNOUNCE && kind != Kind.NOT_FOUND;
  }

  /** What its value has in the field {@code by}. */
  String mark() {
    return life + "." + version;
  }

  @Override
  public String toString() {
    return "%s %s%s life %d v%d%s"
        .formatted(
            kind.name().toLowerCase(Locale.ROOT),
            List.of("catalog", "note", "subject", "channel", "network").get(group),
            key.isEmpty() ? "" : "[" + key + "]",
            life,
            version,
            value == null ? "" : " " + value);
  }
}

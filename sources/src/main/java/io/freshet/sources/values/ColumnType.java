package io.freshet.sources.values;

import io.freshet.model.config.FieldType;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The kinds of column, with the fields that each can fill. Any can fill text, keyword and json. */
public enum ColumnType {
  TEXT(FieldType.TEXT, FieldType.values()),
  /** Text whose trailing spaces mean nothing. */
  PADDED(FieldType.KEYWORD, FieldType.values()),
  /** Text of a source that does not say whether it is JSON. */
  TEXT_OR_JSON(FieldType.TEXT, FieldType.values()),
  /** An enum's label, or a value of a type that is not known here. */
  LABEL(FieldType.KEYWORD, FieldType.values()),
  /** Text that spells no number, flag or time, such as a UUID or encoded bytes. */
  CODE(FieldType.KEYWORD),
  INTEGER(FieldType.LONG, FieldType.DOUBLE, FieldType.BOOLEAN, FieldType.TIMESTAMP),
  FRACTION(FieldType.DOUBLE, FieldType.LONG, FieldType.BOOLEAN),
  /** As a locale writes it. */
  MONEY(FieldType.DOUBLE, FieldType.LONG),
  BOOLEAN(FieldType.BOOLEAN, FieldType.LONG, FieldType.DOUBLE),
  /** Zeros and ones, the highest first. */
  BITS(FieldType.KEYWORD, FieldType.LONG, FieldType.DOUBLE, FieldType.BOOLEAN),
  /** A date, with a time or without. */
  TIMESTAMP(FieldType.TIMESTAMP),
  TIME_OF_DAY(FieldType.KEYWORD, FieldType.LONG, FieldType.DOUBLE),
  INTERVAL(FieldType.DOUBLE, FieldType.LONG),
  JSON(FieldType.JSON, FieldType.values()),
  HSTORE(FieldType.JSON),
  VECTOR(FieldType.VECTOR);

  private final FieldType best;

  @SuppressWarnings("ImmutableEnumChecker") // Only the constructor changes it.
  private final Set<FieldType> fields =
      EnumSet.of(FieldType.TEXT, FieldType.KEYWORD, FieldType.JSON);

  ColumnType(FieldType best, FieldType... others) {
    this.best = best;
    fields.add(best);
    fields.addAll(List.of(others));
  }

  /** The field that sorts and filters as the column does. */
  public FieldType best() {
    return best;
  }

  /** Whether any value of this type fits the field. */
  public boolean canFill(FieldType field) {
    return fields.contains(field);
  }

  /** The same for an array of such values. */
  public boolean arrayCanFill(FieldType field) {
    return field == FieldType.VECTOR ? canFill(FieldType.DOUBLE) : CODE.canFill(field);
  }
}

package io.freshet.model.config;

import org.jspecify.annotations.Nullable;

/**
 * One field of a group.
 *
 * @param id stable within the group for the cluster's life, and never reused
 * @param indexed false if the field is only stored and returned
 * @param weight a text field's share of a hit's score
 * @param phrases whether a text field keeps word positions
 * @param dimensions a vector's length; 0 if any length is taken, and for other types
 * @param language the one whose stems a text field holds too; null with the standard analyzer
 * @param returned false if searches and gets leave its value out
 */
public record FieldSpec(
    int id,
    String name,
    FieldType type,
    boolean indexed,
    float weight,
    boolean phrases,
    int dimensions,
    @Nullable Language language,
    boolean returned,
    Precision precision,
    LocalTimes localTimes) {
  public static final int MAX_DIMENSIONS = 4096;

  /** A field with the standard analyzer. */
  public FieldSpec(
      int id,
      String name,
      FieldType type,
      boolean indexed,
      float weight,
      boolean phrases,
      int dimensions) {
    this(
        id,
        name,
        type,
        indexed,
        weight,
        phrases,
        dimensions,
        null,
        true,
        Precision.FLOAT,
        LocalTimes.IN_UTC);
  }

  FieldSpec onlyStored() {
    return new FieldSpec(
        id,
        name,
        type,
        false,
        weight,
        phrases,
        dimensions,
        language,
        returned,
        precision,
        localTimes);
  }

  public FieldSpec as(int otherId, String otherName) {
    return new FieldSpec(
        otherId,
        otherName,
        type,
        indexed,
        weight,
        phrases,
        dimensions,
        language,
        returned,
        precision,
        localTimes);
  }

  FieldSpec with(LocalTimes other) {
    return new FieldSpec(
        id, name, type, indexed, weight, phrases, dimensions, language, returned, precision, other);
  }

  /** For reading a value that is not stored, such as a search's vector. */
  public FieldSpec unrounded() {
    return new FieldSpec(
        id,
        name,
        type,
        indexed,
        weight,
        phrases,
        dimensions,
        language,
        returned,
        Precision.FLOAT,
        new LocalTimes(localTimes.zone(), localTimes.startsServing(), false));
  }
}

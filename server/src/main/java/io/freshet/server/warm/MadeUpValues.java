package io.freshet.server.warm;

import com.google.common.collect.Iterables;
import io.freshet.model.Fields;
import io.freshet.model.GeoPoint;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Values for a group that holds none yet. A group gets the same ones each time. */
final class MadeUpValues {
  private static final int VALUES = 200;
  private static final int WORDS = 2000;
  private static final int KEYWORDS = 30;
  private static final int USUAL_DIMENSIONS = 64;

  private MadeUpValues() {}

  static List<Fields> of(GroupSpec group) {
    RandomGenerator random = new SplittableRandom(group.id());
    return Stream.generate(() -> one(group, random)).limit(VALUES).toList();
  }

  private static Fields one(GroupSpec group, RandomGenerator random) {
    Object[] values = new Object[group.fieldSlots()];
    for (FieldSpec field : group.fields()) {
      Set<Object> hiding = group.hideWhen().getOrDefault(field.id(), Set.of());
      values[field.id()] =
          !hiding.isEmpty() && random.nextInt(10) == 0
              ? Iterables.get(hiding, 0)
              : value(field, random);
    }
    return Fields.of(values);
  }

  private static Object value(FieldSpec field, RandomGenerator random) {
    return switch (field.type()) {
      case TEXT ->
          Stream.generate(() -> word(WORDS, random))
              .limit(2 + random.nextInt(12))
              .collect(Collectors.joining(" "));
      case KEYWORD -> word(KEYWORDS, random);
      case LONG -> random.nextLong(1_000_000);
      case DOUBLE -> random.nextDouble();
      case BOOLEAN -> random.nextBoolean();
      case TIMESTAMP -> Instant.ofEpochSecond(random.nextInt(Integer.MAX_VALUE));
      case GEO_POINT -> new GeoPoint(random.nextInt(-90, 90), random.nextInt(-180, 180)).toJson();
      case JSON -> "{\"n\":" + random.nextInt(100) + "}";
      case VECTOR -> {
        float[] vector = new float[field.dimensions() == 0 ? USUAL_DIMENSIONS : field.dimensions()];
        for (int i = 0; i < vector.length; i++) {
          vector[i] = (float) random.nextGaussian();
        }
        yield vector;
      }
    };
  }

  /** A few words are common, and most are rare. */
  private static String word(int choices, RandomGenerator random) {
    return "word" + Integer.toString((int) Math.pow(choices, random.nextDouble()), 36);
  }
}

package io.freshet.search.query.execute.fetch;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import io.freshet.search.query.wire.NearVector;

/** The exact cosine between a stored vector and a search's. */
public final class Cosines {
  private Cosines() {}

  public static float[] valuesOf(NearVector near) {
    float[] values = new float[near.getValuesCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = near.getValues(i);
    }
    return values;
  }

  /** In doubles, since the squares of very small or very large floats leave their range. */
  public static float of(Fields group, FieldRef field, float[] target) {
    float[] vector = (float[]) requireNonNull(group.get(field.field()));
    double product = 0;
    double ownSquares = 0;
    double targetSquares = 0;
    for (int i = 0; i < vector.length; i++) {
      product += (double) vector[i] * target[i];
      ownSquares += (double) vector[i] * vector[i];
      targetSquares += (double) target[i] * target[i];
    }
    return (float) (product / Math.sqrt(ownSquares * targetSquares));
  }
}

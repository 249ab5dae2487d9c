package io.freshet.search.index;

import io.freshet.model.GeoPoint;
import io.freshet.model.config.FieldRef;
import java.time.Instant;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.NumericUtils;

/** How the index names fields, and what it makes of their settings and values. */
public final class IndexFields {
  private IndexFields() {}

  /** The name of the field's columns and files. It is made of ids, so a field can be renamed. */
  public static String name(FieldRef field) {
    return field.group() + "." + field.field();
  }

  /** A long, double, boolean or timestamp as a long that sorts as the value does; or a point. */
  public static long toLong(Object value) {
    return switch (value) {
      case Long number -> number;
      // Adding zero turns -0.0 into 0.0, so that the two are equal in filters.
      case Double number -> NumericUtils.doubleToSortableLong(number + 0.0);
      case Boolean flag -> flag ? 1 : 0;
      case Instant time -> time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
      case String point -> toLong(GeoPoint.ofStored(point));
      default -> throw new IllegalArgumentException("not a number: " + value.getClass());
    };
  }

  /** Undoes {@link #toLong} for a double. */
  public static double toDouble(long encoded) {
    return NumericUtils.sortableLongToDouble(encoded);
  }

  /** The latitude and then the longitude, each in 32 bits, which is to about a centimetre. */
  private static long toLong(GeoPoint point) {
    return (long) GeoEncodingUtils.encodeLatitude(point.lat()) << Integer.SIZE
        | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(point.lon()));
  }
}

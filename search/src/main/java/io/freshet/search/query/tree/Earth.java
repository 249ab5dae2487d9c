package io.freshet.search.query.tree;

import io.freshet.search.query.wire.Area;
import io.freshet.search.query.wire.Point;
import java.util.function.LongPredicate;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.util.SloppyMath;

/** Distances and areas, for points as {@link IndexFields#toLong} encodes them. */
public final class Earth {
  /** Makes the box around a circle wide enough for any rounding. */
  private static final double SPARE_METERS = 1;

  private Earth() {}

  /** Along a sphere. Lucene's tables are made with strict arithmetic, so all processors agree. */
  public static double meters(Point from, long point) {
    return SloppyMath.haversinMeters(
        from.getLat(),
        from.getLon(),
        GeoEncodingUtils.decodeLatitude(Box.latOf(point)),
        GeoEncodingUtils.decodeLongitude(Box.lonOf(point)));
  }

  public static Area.Builder circle(Point centre, double meters) {
    Rectangle box =
        Rectangle.fromPointDistance(
            centre.getLat(), centre.getLon(), 1.001 * meters + SPARE_METERS);
    return Area.newBuilder()
        .setCentre(centre)
        .setMeters(meters)
        .setSouth(box.minLat)
        .setNorth(box.maxLat)
        .setWest(box.minLon)
        .setEast(box.maxLon);
  }

  public static LongPredicate within(Area area) {
    Box box = Box.around(area);
    return point ->
        box.contains(point)
            && (!area.hasCentre() || meters(area.getCentre(), point) <= area.getMeters());
  }
}

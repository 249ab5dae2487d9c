package io.freshet.search.query.tree;

import io.freshet.search.query.wire.Area;
import org.apache.lucene.geo.GeoEncodingUtils;

/**
 * An area's edges, rounded as points are, so that a point that was written on an edge is inside.
 *
 * @param wraps whether it crosses the 180th meridian
 */
public record Box(int south, int north, int west, int east, boolean wraps) {
  public static Box around(Area area) {
    return new Box(
        GeoEncodingUtils.encodeLatitude(area.getSouth()),
        GeoEncodingUtils.encodeLatitude(area.getNorth()),
        GeoEncodingUtils.encodeLongitude(area.getWest()),
        GeoEncodingUtils.encodeLongitude(area.getEast()),
        area.getWest() > area.getEast());
  }

  public static int latOf(long point) {
    return (int) (point >> Integer.SIZE);
  }

  public static int lonOf(long point) {
    return (int) point;
  }

  boolean contains(long point) {
    // One comparison, which most points fail, so that the processor foresees it.
    return Integer.compareUnsigned(latOf(point) - south, north - south) <= 0
        && meetsLongitudes(lonOf(point), lonOf(point));
  }

  /** Whether it shares a point with a box that does not wrap. */
  public boolean meets(int lowestLat, int highestLat, int lowestLon, int highestLon) {
    return lowestLat <= north && highestLat >= south && meetsLongitudes(lowestLon, highestLon);
  }

  private boolean meetsLongitudes(int lowest, int highest) {
    return wraps ? highest >= west || lowest <= east : highest >= west && lowest <= east;
  }
}

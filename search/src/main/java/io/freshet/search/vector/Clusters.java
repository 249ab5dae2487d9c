package io.freshet.search.vector;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The centres that some vectors are grouped around, and the rule by which a search skips a group.
 *
 * <p>If a vector has cosine t with the target and cosine a with its centre, then the target has
 * about t × a with that centre. The {@link #shortfall} says by how much less it has. It is at most
 * 1, and the more dimensions the data really has, the closer it stays to 0.
 *
 * @param origin the mean of all the vectors
 */
record Clusters(
    Centre origin, Centre[] centres, Leeways leeways, CentreTable table, CentreFinder finder) {
  Clusters(Centre origin, Centre[] centres, Leeways leeways) {
    this(
        origin,
        centres,
        leeways,
        CentreTable.of(origin, centres),
        new CentreFinder(origin, centres));
  }

  /** One cluster, around this origin. */
  static Clusters only(Centre origin) {
    return new Clusters(origin, new Centre[] {origin}, Leeways.UNKNOWN);
  }

  int count() {
    return centres.length;
  }

  int width() {
    return origin.direction().components().length;
  }

  /**
   * Whether a cluster may hold a vector that has at least a wanted cosine with the target.
   *
   * @param centre the cosine of the target with the centre
   * @param closeness the lowest cosine of a member with the centre
   * @param slack as {@link Probe#slack} gives it
   */
  static boolean mayHold(float centre, float closeness, float wanted, float slack) {
    return wanted <= 0 || closeness <= 0 || wanted * closeness - centre <= slack * sine(closeness);
  }

  /**
   * The same for all clusters, without a branch, so that the compiler takes many at once. A
   * negative margin means no.
   */
  static void margins(
      float[] centres, float[] closeness, float[] sines, float wanted, float slack, float[] into) {
    float always = wanted <= 0 ? Float.POSITIVE_INFINITY : 0;
    float positive = Math.max(0, wanted);
    float leeway = wanted <= 0 ? 0 : slack;
    for (int i = 0; i < centres.length; i++) {
      into[i] =
          Math.max(
              -closeness[i], always + centres[i] + leeway * sines[i] - positive * closeness[i]);
    }
  }

  /** The arguments are those of {@link #mayHold}, for one vector. */
  static float shortfall(float centre, float closeness, float cosine) {
    return (cosine * closeness - centre)
        / Math.max(sine(cosine) * sine(closeness), Float.MIN_NORMAL);
  }

  static float sine(float cosine) {
    return (float) Math.sqrt(Math.abs(1 - cosine * cosine));
  }

  void writeTo(DataOutput out) throws IOException {
    origin.writeTo(out);
    out.writeVInt(centres.length);
    for (Centre centre : centres) {
      centre.writeTo(out);
    }
    leeways.writeTo(out);
  }

  static Clusters readFrom(DataInput in, int width) throws IOException {
    Centre origin = Centre.readFrom(in, width);
    Centre[] centres = new Centre[in.readVInt()];
    for (int i = 0; i < centres.length; i++) {
      centres[i] = Centre.readFrom(in, width);
    }
    return new Clusters(origin, centres, Leeways.readFrom(in));
  }
}

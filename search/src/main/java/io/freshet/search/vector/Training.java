package io.freshet.search.vector;

import io.freshet.search.vector.CentreFinder.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds clusters in a sample of vectors, by k-means. Each round adds centres among the vectors that
 * fit worst, so that a small topic is not left scattered over the clusters of others.
 */
final class Training {
  private static final int CLUSTERS_PER_SQUARE_ROOT = 4;
  private static final int LEAST_MEAN_SIZE = 32;

  /** Bounds the heap that centres take, and keeps a cluster's number within a short. */
  private static final int MOST_COMPONENTS = 1 << 20;

  private static final int SAMPLES_PER_CLUSTER = 16;
  private static final int ROUNDS = 6;

  /** New centres come from the one vector in so many that fits worst. */
  private static final int MISFITS = 4;

  /** The mean of a single vector is at least so long. */
  private static final float ALONE = 0.99999f;

  /** A vector fits nowhere if it would be among the one in so many that fit worst. */
  private static final int WORST_FITS = 100;

  private final IntFunction<Code> codes;
  private final int count;
  private final int width;
  private final int wanted;
  private final int[] sample;
  private final Place[] places;
  private final Random random;

  private Training(IntFunction<Code> codes, int count, int width) {
    this.codes = codes;
    this.count = count;
    this.width = width;
    double bySize =
        Math.min(CLUSTERS_PER_SQUARE_ROOT * Math.sqrt(count), (double) count / LEAST_MEAN_SIZE);
    wanted = Math.clamp((long) bySize, 1, MOST_COMPONENTS / width);
    random = new Random(count);
    sample = new int[Math.min(count, SAMPLES_PER_CLUSTER * wanted)];
    int step = count / sample.length;
    Arrays.setAll(sample, i -> (int) ((long) i * count / sample.length) + random.nextInt(step));
    places = new Place[sample.length];
  }

  /** Clusters the codes numbered below {@code count}, of which there is at least one. */
  static Clusters train(IntFunction<Code> codes, int count, int width) {
    return new Training(codes, count, width).run();
  }

  private Clusters run() {
    Arrays.fill(places, new Place(0, 0));
    Centre origin = means(1).getFirst();
    List<Centre> centres = new ArrayList<>();
    for (int round = 1; round <= ROUNDS; round++) {
      seed(centres, Math.ceilDiv(wanted * round, ROUNDS));
      assign(origin, centres.toArray(Centre[]::new));
      centres = means(centres.size());
    }
    Centre[] found = withoutLoners(origin, centres);
    return new Clusters(
        origin,
        found,
        Leeways.measure(
            origin, found, this::code, sample.length, () -> codes.apply(random.nextInt(count))));
  }

  /**
   * A centre that was seeded inside a topic wins no vector but its own, since the topic's mean is
   * nearer to the others. Such centres would be most of all, and every search and write pays for
   * each. One stays only if its vector fits nowhere else.
   */
  private Centre[] withoutLoners(Centre origin, List<Centre> centres) {
    Map<Boolean, List<Centre>> byLoneliness =
        centres.stream().collect(Collectors.partitioningBy(centre -> centre.length() > ALONE));
    List<Centre> kept = new ArrayList<>(byLoneliness.getOrDefault(false, List.of()));
    double[] fits =
        Arrays.stream(places)
            .mapToDouble(Place::closeness)
            .filter(fit -> fit <= ALONE)
            .sorted()
            .toArray();
    if (kept.isEmpty() || fits.length == 0) {
      return centres.toArray(Centre[]::new);
    }
    CentreFinder finder = new CentreFinder(origin, kept.toArray(Centre[]::new));
    double poor = fits[fits.length / WORST_FITS];
    for (Centre loner : byLoneliness.getOrDefault(true, List.of())) {
      if (finder.place(loner.direction()).closeness() < poor) {
        kept.add(loner);
      }
    }
    return kept.toArray(Centre[]::new);
  }

  private void seed(List<Centre> centres, int upTo) {
    float[] closeness = new float[places.length];
    for (int i = 0; i < places.length; i++) {
      closeness[i] = places[i].closeness();
    }
    Arrays.sort(closeness);
    float poor = closeness[places.length / MISFITS];
    while (centres.size() < upTo) {
      int drawn = random.nextInt(places.length);
      if (places[drawn].closeness() <= poor) {
        centres.add(new Centre(code(drawn), 1));
      }
    }
  }

  private void assign(Centre origin, Centre[] centres) {
    CentreFinder finder = new CentreFinder(origin, centres);
    Arrays.setAll(places, i -> finder.place(code(i)));
  }

  /** The centres of the clusters that are not empty. */
  private List<Centre> means(int clusters) {
    float[][] sums = new float[clusters][width];
    int[] counts = new int[clusters];
    for (int i = 0; i < places.length; i++) {
      float[] point = code(i).times(1);
      float[] sum = sums[places[i].cluster()];
      for (int component = 0; component < width; component++) {
        sum[component] += point[component];
      }
      counts[places[i].cluster()]++;
    }
    return IntStream.range(0, clusters)
        .filter(cluster -> counts[cluster] > 0)
        .mapToObj(cluster -> Centre.of(sums[cluster], counts[cluster]))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Code code(int inSample) {
    return codes.apply(sample[inSample]);
  }
}

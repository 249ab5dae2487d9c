package io.freshet.search.index.terms;

import io.freshet.search.index.upkeep.Job;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * A drain or a merge that is under way.
 *
 * @param kept the sources, each with the docs that are written
 */
record Rewrite(List<Segment> sources, List<SegmentView> kept, Job<Segment> result) {
  /** Has the docs that are current now written to a new segment, in which none counts yet. */
  static Rewrite start(
      Executor lane, List<Segment> sources, int id, Path path, boolean isText, Yardstick by) {
    List<SegmentView> kept = sources.stream().map(Segment::currentDocs).toList();
    return new Rewrite(
        sources,
        kept,
        Job.start(
            lane,
            () -> {
              for (Segment source : sources) {
                if (source.contents instanceof DiskSegment stored) {
                  stored.check();
                }
              }
              return new Segment(id, SegmentWriter.write(path, kept, isText, by), ordinals(kept));
            }));
  }

  private static int[] ordinals(List<SegmentView> sources) {
    IntStream.Builder ordinals = IntStream.builder();
    sources.forEach(source -> source.docs().forEach(doc -> ordinals.add(source.ordinals()[doc])));
    return ordinals.build().toArray();
  }
}

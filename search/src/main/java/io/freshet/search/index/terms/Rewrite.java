package io.freshet.search.index.terms;

import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.MappedFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** A drain or a merge that is under way. */
record Rewrite(List<Segment> sources, Job<Segment> result) {
  /** Has the docs that are current now written to a new segment, in which none counts yet. */
  static Rewrite start(Executor lane, List<Segment> sources, int id, Path path) {
    List<SegmentView> kept = sources.stream().map(Segment::currentDocs).toList();
    return new Rewrite(
        sources,
        Job.start(
            lane,
            () -> {
              for (Segment source : sources) {
                if (source.postings instanceof DiskSegment stored) {
                  MappedFiles.load(stored.path());
                }
              }
              return new Segment(id, DiskSegment.write(path, kept), ordinals(kept));
            }));
  }

  private static int[] ordinals(List<SegmentView> sources) {
    return sources.stream()
        .flatMapToInt(source ->
            IntStream.range(0, source.maxDoc())
                .filter(source.docs()::get)
                .map(doc -> source.ordinals()[doc]))
        .toArray();
  }
}

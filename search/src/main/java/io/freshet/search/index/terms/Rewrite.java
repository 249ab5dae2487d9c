package io.freshet.search.index.terms;

import io.freshet.search.index.upkeep.Job;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;

/** A drain or a merge that is under way. */
record Rewrite(List<Segment> sources, Job<Written> result) {
  record Written(Segment segment, DocOrder order) {}

  /**
   * Has the docs that are current now written to a new segment, in which none counts yet.
   *
   * @param sections gives an item's section to the lane's thread
   */
  static Rewrite start(
      Executor lane,
      List<Segment> sources,
      int id,
      Path path,
      boolean isText,
      Yardstick by,
      IntUnaryOperator sections) {
    List<SegmentView> kept = sources.stream().map(Segment::currentDocs).toList();
    return new Rewrite(
        sources,
        Job.start(
            lane,
            () -> {
              for (Segment source : sources) {
                if (source.contents instanceof DiskSegment stored) {
                  stored.check();
                }
              }
              DocOrder order = new DocOrder(kept, sections);
              return new Written(
                  new Segment(id, SegmentWriter.write(path, order, isText, by), order.ordinals),
                  order);
            }));
  }
}

package io.freshet.search.index.terms;

import io.freshet.search.index.upkeep.Job;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.IOSupplier;

/** A drain or a merge that is under way. */
record Rewrite(List<Segment> sources, Job<Written> result) {
  record Written(Segment segment, DocOrder order) {}

  /**
   * The work of writing the docs that are current now to a new segment, in which none counts yet.
   *
   * @param sections gives an item's section to the lane's thread
   */
  static IOSupplier<Written> of(
      List<Segment> sources,
      int id,
      Path path,
      boolean isText,
      Yardstick by,
      IntUnaryOperator sections) {
    List<SegmentView> kept = sources.stream().map(Segment::currentDocs).toList();
    return () -> {
      for (Segment source : sources) {
        if (source.contents instanceof DiskSegment stored) {
          stored.check();
        }
      }
      DocOrder order = new DocOrder(kept, sections);
      return new Written(
          new Segment(id, SegmentWriter.write(path, order, isText, by), order.ordinals), order);
    };
  }
}

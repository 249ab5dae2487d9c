package io.freshet.search.query.execute.rank;

import com.google.protobuf.ByteString;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOFunction;

/**
 * Fills a page from several rankings of different items, one after another. A hit's key starts with
 * its stage's number, so merges and cursors need not know of stages.
 */
final class Stages {
  private Stages() {}

  /**
   * @param stages each ranks by the depth and the cursor of the search that it is given
   */
  static List<RankedItem> rank(
      Search search, List<IOFunction<Search, List<RankedItem.Builder>>> stages) throws IOException {
    if (stages.size() == 1) {
      List<RankedItem> hits = new ArrayList<>();
      for (RankedItem.Builder hit : stages.getFirst().apply(search)) {
        hits.add(hit.build());
      }
      return hits;
    }
    ByteString after = search.getAfter().getKey();
    int first = after.isEmpty() ? 0 : Byte.toUnsignedInt(after.byteAt(0));
    List<RankedItem> hits = new ArrayList<>();
    for (int stage = first; stage < stages.size() && hits.size() < search.getDepth(); stage++) {
      Search.Builder part = search.toBuilder().setDepth(search.getDepth() - hits.size());
      if (stage == first && !after.isEmpty()) {
        part.getAfterBuilder().setKey(after.substring(1));
      } else {
        part.clearAfter();
      }
      ByteString number = ByteString.copyFrom(new byte[] {(byte) stage});
      for (RankedItem.Builder hit : stages.get(stage).apply(part.build())) {
        hits.add(hit.setKey(number.concat(hit.getKey())).build());
      }
    }
    return hits;
  }
}

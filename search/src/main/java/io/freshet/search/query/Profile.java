package io.freshet.search.query;

import io.freshet.search.query.wire.NodeProfile;
import io.freshet.search.query.wire.Page;
import java.util.Comparator;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * Where a search's time went.
 *
 * @param isWanted whether the reply shows it. Only then are the cut and the nodes timed.
 */
public record Profile(Page page, boolean isWanted) {
  private static final int NODES_SHOWN = 16;

  /** Writes the property {@code profile}. Its stages add up to the whole time. */
  public void write(JsonGenerator out, long tookMicros) {
    long staged =
        (long) page.getCutMicros()
            + page.getPrepareMicros()
            + page.getRankMicros()
            + page.getMergeMicros()
            + page.getFetchMicros();
    out.writeObjectPropertyStart("profile");
    writeMillis(out, "wait_ms", Math.max(0, tookMicros - staged));
    if (isWanted) {
      writeMillis(out, "cut_ms", page.getCutMicros());
    }
    writeMillis(out, "prepare_ms", page.getPrepareMicros());
    writeMillis(out, "rank_ms", page.getRankMicros());
    writeMillis(out, "merge_ms", page.getMergeMicros());
    writeMillis(out, "fetch_ms", page.getFetchMicros());
    writeMillis(out, "longest_queue_ms", page.getWaitedMicros());
    if (isWanted) {
      out.writeArrayPropertyStart("nodes");
      slowestNodes().forEach(node -> write(out, node));
      out.writeEndArray();
    }
    out.writeEndObject();
  }

  public static void writeMillis(JsonGenerator out, String name, long micros) {
    out.writeNumberProperty(name, micros / 1000.0);
  }

  private List<NodeProfile> slowestNodes() {
    return page.getProfilesList().stream()
        .sorted(Comparator.comparingInt(Profile::micros).reversed())
        .limit(NODES_SHOWN)
        .toList();
  }

  private static int micros(NodeProfile node) {
    return node.getHitsMicros()
        + node.getVectorMicros()
        + node.getCountsMicros()
        + node.getSuggestMicros();
  }

  private static void write(JsonGenerator out, NodeProfile node) {
    out.writeStartObject().writeArrayPropertyStart("shards");
    node.getShardsList().forEach(shard -> out.writeNumber(shard.intValue()));
    out.writeEndArray();
    writeMillis(out, "hits_ms", node.getHitsMicros());
    writeMillis(out, "vector_ms", node.getVectorMicros());
    writeMillis(out, "counts_ms", node.getCountsMicros());
    writeMillis(out, "suggest_ms", node.getSuggestMicros());
    out.writeEndObject();
  }
}

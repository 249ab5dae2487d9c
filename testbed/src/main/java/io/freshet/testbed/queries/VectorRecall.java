package io.freshet.testbed.queries;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Search;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.util.VectorUtil;

/** Compares viewers' vector queries with brute force over every visible record. */
final class VectorRecall {
  static final int DEPTH = 20;

  private static final int CATEGORY = Group.CATALOG.fields().indexOf("category");
  private static final int DURATION = Group.CATALOG.fields().indexOf("duration");

  /** A node's neighbours. It was asked for so many, and ignored those below a cosine. */
  record Ranked(List<RankedItem> hits, int depth, float leastCosine) {}

  private record Neighbour(ItemId id, float cosine) {}

  private final List<Search> searches;
  private final List<PriorityQueue<Neighbour>> worstFirst = new ArrayList<>();

  VectorRecall(List<Search> searches, Collection<IndexView> views) {
    this.searches = searches;
    searches.forEach(
        _ -> worstFirst.add(new PriorityQueue<>(Comparator.comparingDouble(Neighbour::cosine))));
    for (IndexView view : views) {
      SearchView shard = (SearchView) view;
      for (int ordinal = 0; ordinal < shard.ordinalLimit(); ordinal++) {
        if (shard.place(ordinal) >= 0) {
          offer(shard.record(ordinal));
        }
      }
    }
  }

  private void offer(ItemRecord record) {
    Fields catalog = record.row().cell(Group.CATALOG.id()).fields();
    Fields embedding = record.row().cell(Group.EMBEDDING.id()).fields();
    if (catalog == null || embedding == null) {
      return;
    }
    float[] vector = (float[]) requireNonNull(embedding.get(0));
    Object category = catalog.get(CATEGORY);
    long duration = (long) requireNonNull(catalog.get(DURATION));
    for (int i = 0; i < searches.size(); i++) {
      Search search = searches.get(i);
      Integer longest = search.longestSeconds();
      if (search.category().equals(category) && (longest == null || duration <= longest)) {
        PriorityQueue<Neighbour> nearest = worstFirst.get(i);
        nearest.add(
            new Neighbour(record.id(), VectorUtil.cosine(vector, requireNonNull(search.vector()))));
        if (nearest.size() > DEPTH) {
          nearest.remove();
        }
      }
    }
  }

  /** The share of the true neighbours that are in each reply, of those that it claims to cover. */
  double of(List<Ranked> replies) {
    int wanted = 0;
    int found = 0;
    for (int i = 0; i < searches.size(); i++) {
      Ranked reply = replies.get(i);
      Set<ItemId> truth =
          worstFirst.get(i).stream()
              .sorted(Comparator.comparingDouble(Neighbour::cosine).reversed())
              .limit(reply.depth())
              .filter(neighbour -> neighbour.cosine() >= reply.leastCosine())
              .map(Neighbour::id)
              .collect(Collectors.toSet());
      wanted += truth.size();
      for (RankedItem hit : reply.hits()) {
        found += truth.contains(ItemId.fromUtf8(hit.getId().toByteArray())) ? 1 : 0;
      }
    }
    return (double) found / wanted;
  }
}

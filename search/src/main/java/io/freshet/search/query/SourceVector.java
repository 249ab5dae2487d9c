package io.freshet.search.query;

import com.google.common.primitives.Floats;
import io.freshet.model.Fields;
import io.freshet.search.query.execute.fetch.RecordFetcher;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.Fetch;
import io.freshet.search.query.wire.FetchedItem;
import io.freshet.search.query.wire.FieldChoice;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.NearVector;
import io.freshet.search.query.wire.Page;
import io.freshet.search.query.wire.Search;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns a search for an item's neighbours into one for the neighbours of its vector. */
final class SourceVector {
  private SourceVector() {}

  /** The search that reads the vector. Run it at the same cut. */
  static SearchRequest lookup(SearchRequest request) {
    NearVector near = request.search().getVector();
    return new SearchRequest(
        request.configuration(),
        near.getSource(),
        Fetch.newBuilder()
            .setUnserved(near.getSource().getIncludeHidden())
            .setChosen(FieldChoice.newBuilder().addFields(near.getField()))
            .build(),
        /* offset= */ 0,
        /* limit= */ 1,
        List.of(),
        request.waitFor(),
        request.timeout(),
        request.partial());
  }

  /** The page also lacks the shard that could not give the vector, even if that ranked later. */
  static Page lacking(Page page, Page lookedUp) {
    if (lookedUp.getMissingShardsCount() == 0) {
      return page;
    }
    Set<Integer> missing = new TreeSet<>(page.getMissingShardsList());
    missing.addAll(lookedUp.getMissingShardsList());
    return page.toBuilder().clearMissingShards().addAllMissingShards(missing).build();
  }

  static Search fillIn(Search search, Page lookedUp) {
    Search.Builder filled = search.toBuilder();
    NearVector.Builder near = filled.getVectorBuilder().clearSource();
    FieldId field = near.getField();
    for (FetchedItem item : lookedUp.getRecordsList()) {
      Fields group = RecordFetcher.decode(item).row().cell(field.getGroup()).fields();
      if (group != null
          && group.get(field.getField()) instanceof float[] values
          && Floats.asList(values).stream().anyMatch(value -> value != 0)) {
        near.addAllValues(Floats.asList(values));
      }
    }
    return filled.build();
  }
}

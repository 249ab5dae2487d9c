package io.freshet.search.query.opensearch;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.search.query.SearchResult;
import io.freshet.search.query.request.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The items that {@code _doc} or {@code _mget} asks for. They are read by searches for their ids.
 */
public final class Documents {
  private static final int MOST = 1000;
  private static final int MOST_BATCHES = 32;

  /** The items of one collection that are wanted with the same fields. */
  public record Batch(String collection, SourceFilter source) {}

  public record Wanted(Batch batch, String id) {}

  private final List<Wanted> wanted = new ArrayList<>();

  /**
   * @param body has {@code ids} or {@code docs}, and maybe the {@code _source} of the URL
   * @param collection that of the path; null if it names none
   */
  public Documents(JsonNode body, @Nullable String collection) {
    Input request = Literals.withKeys(new Input(body, ""), "ids", "docs", "_source");
    SourceFilter usual = request.optional("_source").map(SourceFilter::of).orElse(SourceFilter.ALL);
    for (Input id : request.optional("ids").map(at -> at.elements(MOST)).orElse(List.of())) {
      add(collection, usual, id);
    }
    for (Input doc :
        request.optional("docs").map(at -> at.elements(MOST - wanted.size())).orElse(List.of())) {
      Literals.withKeys(doc, "_index", "_id", "_source");
      add(
          doc.optional("_index").map(Input::text).orElse(collection),
          doc.optional("_source").map(SourceFilter::of).orElse(usual),
          doc.required("_id"));
    }
    if (wanted.isEmpty() || batches().size() > MOST_BATCHES) {
      throw request.refuse(
          "name at least one id, and at most "
              + MOST_BATCHES
              + " different pairs of _index and _source");
    }
  }

  private void add(@Nullable String collection, SourceFilter source, Input id) {
    if (collection == null) {
      throw id.refuse("neither the path nor _index names a collection");
    }
    wanted.add(new Wanted(new Batch(collection, source), Literals.text(id)));
  }

  /** In the order of the request. */
  public List<Wanted> wanted() {
    return wanted;
  }

  public List<Batch> batches() {
    return wanted.stream().map(Wanted::batch).distinct().toList();
  }

  /** In Freshet's own API. */
  public ObjectNode searchOf(Batch batch, Configuration configuration) {
    ObjectNode search = Nodes.object();
    ArrayNode ids = search.putObject("filter").putArray("id");
    wanted.stream()
        .filter(one -> one.batch.equals(batch))
        .map(Wanted::id)
        .filter(Values::canBeAnId)
        .forEach(ids::add);
    batch.source.addTo(search, configuration);
    return search.put("limit", ids.size());
  }

  /** The records that a batch's search has found, by their ids. */
  public static Map<String, ItemRecord> found(SearchResult result) {
    return Maps.uniqueIndex(
        Lists.transform(result.hits(), SearchResult.Hit::record), record -> record.id().toString());
  }

  /** Writes the properties of one. */
  public static void write(
      JsonGenerator out, Wanted item, Configuration configuration, @Nullable ItemRecord record) {
    out.writeStringProperty("_index", item.batch.collection)
        .writeStringProperty("_id", item.id)
        .writeBooleanProperty("found", record != null);
    if (record != null) {
      item.batch.source.write(out, configuration, record);
    }
  }
}

package io.freshet.sources.resolve;

import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Looks items up with a GET for each, or with one POST for many. */
final class HttpLookup implements Endpoint.Transport<ItemId, Found> {
  private final HttpService service;
  private final JsonMapping mapping;
  private final @Nullable JsonPath items;

  /**
   * @param items where a batched reply has its list; null if the service takes one id at a time
   */
  HttpLookup(HttpService service, JsonMapping mapping, @Nullable JsonPath items) {
    this.service = service;
    this.mapping = mapping;
    this.items = items;
  }

  @Override
  public List<Supplier<Found>> call(List<ItemId> ids)
      throws IOException, Endpoint.RefusedException {
    return items == null ? List.of(one(ids.getFirst())) : many(ids, items);
  }

  private Supplier<Found> one(ItemId id) throws IOException, Endpoint.RefusedException {
    HttpService.Reply reply = service.get(id);
    if (reply.status() == 404 || reply.status() == 410) {
      return () -> notFound(id, reply.body());
    }
    JsonNode document = reply.json(1);
    return () -> read(document);
  }

  private List<Supplier<Found>> many(List<ItemId> ids, JsonPath list)
      throws IOException, Endpoint.RefusedException {
    byte[] request =
        Json.render(out -> {
          out.writeStartObject().writeArrayPropertyStart("ids");
          ids.stream().distinct().forEach(id -> out.writeString(id.toString()));
          out.writeEndArray().writeEndObject();
        });
    Map<ItemId, JsonNode> byId =
        HttpService.byId(service.post(request).json(ids.size()), list, mapping);
    return ids.stream().<Supplier<Found>>map(id -> () -> read(byId.get(id))).toList();
  }

  private Found read(@Nullable JsonNode document) {
    if (document == null) {
      return Found.NOTHING;
    }
    return new Found(
        mapping.versionOf(document),
        mapping.isDeleted(document) ? null : mapping.fieldsOf(document),
        mapping.lifeOf(document));
  }

  /** Any router or proxy may send a 404, so one counts only if it names the item. */
  private Found notFound(ItemId id, byte[] body) {
    try {
      JsonNode document = Json.readExactTree(body);
      return mapping.idOf(document).equals(id)
          ? new Found(mapping.versionOf(document), null, false, mapping.lifeOf(document))
          : Found.NOTHING;
    } catch (InvalidInputException e) {
      return Found.NOTHING;
    }
  }
}

package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import io.freshet.staging.Staging;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Posts items' inputs to the user's service, which answers with the derived fields of each. */
final class HttpDeriver implements Endpoint.Transport<Staging.Debt, Fields> {
  /** What a request holds, and where the reply has its parts. */
  record Exchange(long model, List<Input> inputs, JsonPath items, JsonMapping mapping) {}

  private final HttpService service;
  private final Exchange exchange;

  HttpDeriver(HttpService service, Exchange exchange) {
    this.service = service;
    this.exchange = exchange;
  }

  @Override
  public List<Supplier<Fields>> call(List<Staging.Debt> debts)
      throws IOException, Endpoint.RefusedException {
    // Replies are matched by id, so of two versions of an item only the newer is asked for.
    Map<ItemId, Staging.Debt> newest = new LinkedHashMap<>();
    for (Staging.Debt debt : debts) {
      newest.merge(debt.id(), debt, (a, b) -> b.version().isAfter(a.version()) ? b : a);
    }
    JsonNode reply =
        service.post(Json.render(out -> write(out, newest.values()))).json(debts.size());
    Map<ItemId, JsonNode> byId = HttpService.byId(reply, exchange.items(), exchange.mapping());
    return debts.stream()
        .<Supplier<Fields>>map(debt ->
            () -> {
              if (!requireNonNull(newest.get(debt.id())).version().equals(debt.version())) {
                throw new UnavailableException("its inputs have changed again");
              }
              JsonNode item = byId.get(debt.id());
              if (item == null) {
                throw new UnavailableException("the service's reply leaves the item out");
              }
              return exchange
                  .mapping()
                  .fieldsOf(item, (value, field, _) -> ValueReader.read(value, field));
            })
        .toList();
  }

  @Override
  public ItemId subject(Staging.Debt debt) {
    return debt.id();
  }

  @Override
  public int bytes(Staging.Debt debt) {
    return InputRoom.bytesOf(debt);
  }

  private void write(JsonGenerator out, Collection<Staging.Debt> debts) {
    out.writeStartObject().writeNumberProperty("model", exchange.model());
    out.writeArrayPropertyStart("items");
    for (Staging.Debt debt : debts) {
      out.writeStartObject().writeStringProperty("id", debt.id().toString());
      out.writeObjectPropertyStart("inputs");
      exchange.inputs().forEach(input -> input.write(out, debt));
      out.writeEndObject().writeEndObject();
    }
    out.writeEndArray().writeEndObject();
  }
}

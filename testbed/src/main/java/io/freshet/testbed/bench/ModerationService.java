package io.freshet.testbed.bench;

import com.google.common.net.HostAndPort;
import io.freshet.testbed.load.JsonLines;
import io.freshet.testbed.load.ModerationSource;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stands in for the lookup interface of Quillmarket's moderation service. It never lags. */
public final class ModerationService implements ModerationSource, AutoCloseable {
  private final Vertx vertx =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private final Map<Integer, Long> versions = new ConcurrentHashMap<>();
  private final Catalogue catalogue;
  private final HostAndPort address;

  /**
   * @param listen where the nodes reach it; without a port, it takes a free one
   */
  public ModerationService(Catalogue catalogue, HostAndPort listen) {
    this.catalogue = catalogue;
    int port =
        vertx
            .createHttpServer()
            .requestHandler(request ->
                request
                    .body()
                    .map(this::answer)
                    .compose(request.response()::end)
                    .onFailure(_ -> request.response().setStatusCode(400).end()))
            .listen(listen.getPortOrDefault(0), listen.getHost())
            .await()
            .actualPort();
    address = HostAndPort.fromParts(listen.getHost(), port);
  }

  @Override
  public String lookup() {
    return "{url: \"http://" + address + "/moderation\", batch_size: 500}";
  }

  @Override
  public void commit(List<Write> writes) {
    writes.forEach(write -> versions.merge(write.item(), write.version(), Math::max));
  }

  private Buffer answer(Buffer request) {
    JsonNode ids = JsonMapper.shared().readTree(request.getBytes()).path("ids");
    return Buffer.buffer(JsonLines.of(List.of(ids), this::writeItems));
  }

  private void writeItems(JsonGenerator out, JsonNode ids) {
    out.writeStartObject().writeArrayPropertyStart("items");
    for (JsonNode id : ids) {
      Integer item = Items.number(id.asString());
      Long version = item == null ? null : versions.get(item);
      if (item != null && version != null) {
        out.writeStartObject().writeStringProperty("id", id.asString());
        out.writeNumberProperty("version", version).writeObjectPropertyStart("fields");
        catalogue.writeFields(out, item, Group.MODERATION, version);
        out.writeEndObject().writeEndObject();
      }
    }
    out.writeEndArray().writeEndObject();
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}

package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.testbed.sources.Encoding.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A producer, and a stand-in for a schema registry that lacks some of its schemas for a while. */
final class LaggingRegistry implements AutoCloseable {
  private final List<Object> schemas = new ArrayList<>();
  private final Map<String, Object> entries = new ConcurrentHashMap<>();
  private final JsonServer server = new JsonServer(this::answer);
  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  volatile boolean isDown;

  LaggingRegistry(KafkaBroker broker, String topic) {
    this.topic = topic;
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.address()),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  private JsonServer.Reply answer(JsonServer.Request request) {
    Object entry = entries.get(request.uri());
    if (isDown) {
      return new JsonServer.Reply(503, Map.of());
    }
    return entry == null
        ? new JsonServer.Reply(404, Map.of("error_code", 40403))
        : new JsonServer.Reply(200, entry);
  }

  String setting() {
    return "schema_registry: {url: \"" + server.url() + "\"}";
  }

  /** Each schema has an even id, which the registry has at once, and an odd one for later. */
  int idOf(Object schema, boolean isKnown) {
    if (!schemas.contains(schema)) {
      entries.put("/schemas/ids/" + 2 * schemas.size(), schema);
      schemas.add(schema);
    }
    return 2 * schemas.indexOf(schema) + (isKnown ? 0 : 1);
  }

  /** It takes a second until a source asks again for a schema that was lacking. */
  void catchUp() {
    for (int i = 0; i < schemas.size(); i++) {
      entries.put("/schemas/ids/" + (2 * i + 1), schemas.get(i));
    }
  }

  void send(int partition, String key, Encoding encoding, List<Member> event, boolean isKnown) {
    send(partition, key, encoding.encode(event, idOf(encoding.schemaOf(event), isKnown)));
  }

  /** The record is too old for its schema to be waited for. */
  void send(int partition, String key, byte[] value) {
    long sentAt = System.currentTimeMillis() - Duration.ofMinutes(1).toMillis();
    byte[] bytes = key == null ? null : key.getBytes(UTF_8);
    producer.send(new ProducerRecord<>(topic, partition, sentAt, bytes, value));
  }

  void flush() {
    producer.flush();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    server.close();
  }
}

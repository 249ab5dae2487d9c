package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.json.Json;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * A Kafka Connect with one Debezium connector, "db", whose committed offset a test sets. It runs,
 * with settings that lose nothing.
 */
final class StandInConnect implements AutoCloseable {
  private static final String LOSSLESS =
      KafkaConnect.LOSSLESS.entrySet().stream()
          .map(each -> ",'%s':'%s'".formatted(each.getKey(), each.getValue()))
          .collect(Collectors.joining());

  private final AtomicLong asked = new AtomicLong();
  private final JsonServer server;
  private volatile String offsets = "";
  private volatile String tasks = "{'state':'RUNNING'}";

  /** More settings of the connector, each after a comma. */
  volatile String settings = "";

  /** If not empty, the whole list of connectors. */
  volatile String connectors = "";

  StandInConnect(String topic) {
    server =
        new JsonServer(request -> {
          String reply =
              "{'db':{'info':{'config':{'topic.prefix':'db'%s}},'status':{'tasks':[%s]},'topics':['%s']}}"
                  .formatted(LOSSLESS + settings, tasks, topic);
          reply = connectors.isEmpty() ? reply : connectors;
          if (request.uri().endsWith("/offsets")) {
            reply = "{'offsets':[" + offsets + "]}";
            asked.incrementAndGet();
          }
          return new JsonServer.Reply(200, Json.MAPPER.readTree(reply.replace('\'', '"')));
        });
  }

  /** To be added to a source's other settings. */
  String setting() {
    return ", connect: {url: '" + server.url() + "'}";
  }

  /** From now on no task runs, so Debezium's silence ends no wait in place of another proof. */
  void stopTask() {
    tasks = "";
  }

  void commit(String offset) {
    commitUnder("db", offset);
  }

  void commitUnder(String prefix, String offset) {
    offsets = "{'partition':{'server':'%s'},'offset':%s}".formatted(prefix, offset);
  }

  /** Returns once the source has seen the present offset, and has gone on asking. */
  void expectMoreQuestions() {
    long before = asked.get();
    Rig.eventually(() -> assertThat(asked).hasValueGreaterThan(before + 2));
  }

  @Override
  public void close() {
    server.close();
  }
}

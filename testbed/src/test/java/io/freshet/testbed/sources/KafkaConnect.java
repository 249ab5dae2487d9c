package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.json.Json;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.connect.cli.ConnectStandalone;

/** A real Kafka Connect with Debezium's connectors, as a process that can be killed. */
final class KafkaConnect implements AutoCloseable {
  /** The settings without which Debezium loses changes. */
  static final Map<String, String> LOSSLESS =
      Map.of(
          "skipped.operations", "none",
          "value.converter", "org.apache.kafka.connect.json.JsonConverter",
          "value.converter.replace.null.with.default", "false");

  /** Only the log tells: Connect's API calls a connector running before its snapshot has begun. */
  private static final String STREAMING = "Starting streaming";

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final ServerProcess process = new ServerProcess("connect");
  private final int port = ServerProcess.freePort();
  private final HttpClient http = HttpClient.newHttpClient();
  private final KafkaBroker broker;

  /** A standalone worker keeps its offsets through a restart, but not its connectors. */
  private final Map<String, Map<String, String>> connectors = new LinkedHashMap<>();

  /**
   * Starts the worker.
   *
   * @param settings each as {@code name=value}. After a kill, connectors resend what they sent in
   *     up to the last {@code offset.flush.interval.ms}, which is a minute unless it is set here
   */
  KafkaConnect(KafkaBroker broker, String... settings) throws IOException {
    this.broker = broker;
    Files.writeString(
        process.folder.resolve("worker.properties"),
        """
        bootstrap.servers=%s
        listeners=%s
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        offset.storage.file.filename=offsets
        plugin.discovery=service_load
        """
                .formatted(broker.address(), url())
            + String.join("\n", settings));
    restart();
  }

  String url() {
    return "http://127.0.0.1:" + port;
  }

  Path log() {
    return process.log();
  }

  /**
   * Adds a connector with Debezium's defaults but for these settings, and returns once its first
   * snapshot is read. A table's topic is {@code name + "." + database.qualified(table)}. The broker
   * gives it one partition, unless it was created before.
   */
  void capture(String name, CapturedDatabase database, Map<String, String> settings) {
    long before = timesLogged(STREAMING);
    add(name, database, settings);
    awaitStreaming(name, before);
  }

  /** As {@link #capture}, without waiting. */
  void add(String name, CapturedDatabase database, Map<String, String> settings) {
    database.execute(
        "create table if not exists %s (id varchar(64) primary key, type varchar(32), data text)"
            .formatted(CapturedDatabase.SIGNALS));
    Map<String, String> all = new HashMap<>(database.connectorSettings(name, broker));
    all.put("topic.prefix", name);
    all.put("signal.data.collection", database.qualified(CapturedDatabase.SIGNALS));
    all.putAll(settings);
    connectors.put(name, all);
    submit(name, all);
  }

  /** Stops a connector in good order. One that is added under its name goes on from there. */
  void remove(String name) {
    connectors.remove(name);
    call("DELETE", "/connectors/" + name, "");
  }

  void kill() {
    process.kill();
  }

  /**
   * Starts the worker and its connectors again after a kill, and does not wait for their events.
   */
  void restart() throws IOException {
    process.start(
        ServerProcess.java(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Dorg.slf4j.simpleLogger.log.io.debezium=info",
            ConnectStandalone.class.getName(),
            "worker.properties"),
        this::isHealthy);
    connectors.forEach(this::submit);
  }

  /** As {@link #restart}, with a connector that goes on from its offsets on another server. */
  void restartWith(String name, CapturedDatabase server) throws IOException {
    connectors.get(name).putAll(server.connectorSettings(name, broker));
    restart();
  }

  /** Kills the worker, starts it again, and returns once the connector streams. */
  void crash(String name) throws IOException {
    kill();
    long before = timesLogged(STREAMING);
    restart();
    awaitStreaming(name, before);
  }

  /** Fails with the cause if the connector has given up. */
  void assertAlive(String name) {
    assertThat(call("GET", "/connectors/" + name + "/status", "")).doesNotContain("\"FAILED\"");
  }

  private void awaitStreaming(String name, long timesBefore) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (timesLogged(STREAMING) == timesBefore) {
      assertAlive(name);
      if (System.nanoTime() - deadline > 0) {
        throw process.failure("did not begin to stream");
      }
      Tasks.sleep(Duration.ofMillis(100));
    }
  }

  /** How many lines of the worker's log have this text, over all its runs. */
  long timesLogged(String text) {
    try (Stream<String> lines = Files.lines(log())) {
      return lines.filter(line -> line.contains(text)).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void submit(String name, Map<String, String> settings) {
    call("PUT", "/connectors/" + name + "/config", Json.MAPPER.writeValueAsString(settings));
  }

  private boolean isHealthy() {
    try {
      return send("GET", "/health", "").statusCode() == 200;
    } catch (CompletionException notListening) {
      return false;
    }
  }

  private String call(String method, String path, String body) {
    HttpResponse<String> reply = send(method, path, body);
    assertThat(reply.statusCode()).as(reply.body()).isLessThan(300);
    return reply.body();
  }

  private HttpResponse<String> send(String method, String path, String body) {
    return http.sendAsync(
            HttpRequest.newBuilder(URI.create(url() + path))
                .header("Content-Type", "application/json")
                .timeout(PATIENCE)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  @Override
  public void close() {
    process.close();
    http.shutdownNow();
  }
}

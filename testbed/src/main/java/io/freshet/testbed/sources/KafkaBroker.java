package io.freshet.testbed.sources;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** One Kafka broker, run from the jars on this program's class path. */
public final class KafkaBroker implements AutoCloseable {
  private final ServerProcess process = new ServerProcess("kafka");
  private final int port = ServerProcess.freePort();
  private final int saslPort = ServerProcess.freePort();
  private final int controllerPort;
  private final String clusterId;
  private final String host;
  private final String password = UUID.randomUUID().toString();

  /** Starts the broker. */
  public KafkaBroker() throws IOException {
    this(PostgresServer.LOOPBACK, "");
  }

  /** Starts a broker whose {@link #saslAddress} speaks TLS, and takes SCRAM-SHA-512 as well. */
  public KafkaBroker(Certificates certificates) throws IOException {
    this(
        PostgresServer.LOOPBACK,
        """
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,LOGIN:SASL_SSL,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512
        listener.name.login.scram-sha-512.sasl.jaas.config=\
        org.apache.kafka.common.security.scram.ScramLoginModule required;
        ssl.keystore.type=PEM
        ssl.keystore.key=%s
        ssl.keystore.certificate.chain=%s
        """
            .formatted(oneLine(certificates.key()), oneLine(certificates.certificate())));
  }

  /**
   * @param host where it listens, and what its {@link #address} names
   * @param settings replace the usual ones
   */
  KafkaBroker(String host, String settings) throws IOException {
    this(host, settings, null);
  }

  private KafkaBroker(String host, String settings, @Nullable KafkaBroker first)
      throws IOException {
    this.host = host;
    controllerPort = first == null ? ServerProcess.freePort() : first.controllerPort;
    clusterId = first == null ? Uuid.randomUuid().toString() : first.clusterId;
    String role =
        first == null
            ? ""
            : """
            process.roles=broker
            node.id=2
            listeners=PLAINTEXT://%s:%d
            """
                .formatted(host, port);
    Files.writeString(
        process.folder.resolve("server.properties"),
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        listeners=PLAINTEXT://%5$s:%1$d,LOGIN://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,LOGIN:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        listener.name.login.plain.sasl.jaas.config=\
        org.apache.kafka.common.security.plain.PlainLoginModule required user_freshet="%4$s";
        log.dirs=data
        log.cleaner.backoff.ms=200
        log.cleaner.dedupe.buffer.size=4000000
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        broker.heartbeat.interval.ms=500
        broker.session.timeout.ms=4000
        """
                .formatted(port, saslPort, controllerPort, password, host)
            + role
            + settings);
    restart();
  }

  /** Starts broker 2 of this one's cluster. */
  KafkaBroker second() throws IOException {
    return new KafkaBroker(host, "", this);
  }

  /** The broker's process. It formats its folder first, which saves starting a second JVM. */
  public static void main(String[] arguments) {
    if (!Files.exists(Path.of("data"))) {
      String cluster = arguments.length == 0 ? Uuid.randomUuid().toString() : arguments[0];
      StorageTool.execute(
          new String[] {"format", "-c", "server.properties", "-t", cluster}, System.out);
    }
    Kafka.main(new String[] {"server.properties"});
  }

  public String address() {
    return host + ":" + port;
  }

  /** Where the user {@code freshet} logs in with SASL's PLAIN and {@link #password}. */
  public String saslAddress() {
    return "127.0.0.1:" + saslPort;
  }

  public String password() {
    return password;
  }

  public Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", address()));
  }

  public KafkaProducer<String, String> producer() {
    return producer(Map.of("linger.ms", 1, "batch.size", 256 << 10));
  }

  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", address());
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  /** What the topic holds now, with each partition's records in their order. */
  public List<ConsumerRecord<String, String>> records(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                address(),
                "allow.auto.create.topics",
                false,
                "fetch.max.wait.ms",
                10),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (ends.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }

  public void createTopic(String name, int partitions) {
    createTopic(name, partitions, Map.of());
  }

  public void createTopic(String name, int partitions, Map<String, String> settings) {
    try (Admin admin = admin()) {
      NewTopic topic = new NewTopic(name, partitions, (short) 1).configs(settings);
      admin.createTopics(List.of(topic)).all().get();
      // The controller answers before the broker leads the partitions. A producer whose first batch
      // is refused meanwhile, and whose second is taken, retries the first in vain (KAFKA-15591).
      Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
      for (int partition = 0; partition < partitions; partition++) {
        ends.put(new TopicPartition(name, partition), OffsetSpec.latest());
      }
      while (!admin.listTopics().names().get().contains(name)) {
        Thread.sleep(20);
      }
      admin.listOffsets(ends).all().get();
    } catch (ExecutionException | InterruptedException e) {
      throw process.failure("did not create the topic " + name + " (" + e.getMessage() + ")");
    }
  }

  /** The file that has a partition's first events. */
  public Path firstSegment(TopicPartition partition) {
    return process.folder.resolve("data/" + partition + "/" + "0".repeat(20) + ".log");
  }

  public void kill() {
    process.kill();
  }

  /** Starts the broker on the data it has, after a kill. */
  public void restart() throws IOException {
    process.start(ServerProcess.java(KafkaBroker.class.getName(), clusterId), this::listens);
  }

  private static String oneLine(Path pem) throws IOException {
    return Files.readString(pem).replace('\n', ' ');
  }

  private boolean listens() {
    try (Socket _ = new Socket(host, port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    process.close();
  }
}

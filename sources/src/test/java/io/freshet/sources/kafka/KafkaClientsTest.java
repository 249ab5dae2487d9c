package io.freshet.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.kafka.client.KafkaClients;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;

class KafkaClientsTest {
  @Test
  void closingAConsumerKeepsTheInterruptThatEndsItsWork() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      KafkaConsumer<byte[], byte[]> consumer =
          new KafkaConsumer<>(
              Map.of("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort()),
              new ByteArrayDeserializer(),
              new ByteArrayDeserializer());
      Thread.currentThread().interrupt();

      KafkaClients.close(consumer);

      assertThat(Thread.interrupted()).isTrue();
    }
  }
}

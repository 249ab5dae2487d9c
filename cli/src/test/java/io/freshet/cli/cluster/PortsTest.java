package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void aPortIsGivenOutOnceThoughNobodyListensYet() throws IOException {
    Ports ports = Ports.free(2);
    assertThat(Ports.claim(ports.httpPort(0))).isFalse();
    assertThat(Ports.claim(ports.peerPort(1))).isFalse();
    try (var server = new ServerSocket(ports.httpPort(0), 1, InetAddress.getLoopbackAddress())) {
      assertThat(server.isBound()).isTrue();
    }
  }
}

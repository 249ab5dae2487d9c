package io.freshet.runtime.network;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS between nodes. Whoever holds a certificate from the authority is a peer, under any
 * name, so that authority must sign for nodes only.
 */
public record PeerTls(SslContext server, SslContext client) {
  private static final String PROTOCOL = "TLSv1.3";

  /**
   * @param authority a PEM file
   * @param own this node's certificate and key
   * @throws UncheckedIOException if a file is missing or is not what it should be
   */
  public static PeerTls of(Path authority, KeyManagerFactory own) {
    try {
      return new PeerTls(
          SslContextBuilder.forServer(own)
              .trustManager(authority.toFile())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(own)
              .trustManager(authority.toFile())
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build());
    } catch (SSLException | IllegalArgumentException unusable) {
      throw new UncheckedIOException(
          "cannot use the node's TLS files: " + unusable.getMessage(), new IOException(unusable));
    }
  }
}

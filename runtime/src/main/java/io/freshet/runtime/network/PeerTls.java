package io.freshet.runtime.network;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS between nodes. Whoever holds a certificate from the authority is a peer, under any
 * name, so that authority must sign for nodes only.
 */
public record PeerTls(SslContext server, SslContext client) {
  private static final String PROTOCOL = "TLSv1.3";

  /**
   * Reads PEM files: the authority's certificate, this node's, and its PKCS#8 key.
   *
   * @throws UncheckedIOException if a file is missing or is not what it should be
   */
  public static PeerTls fromPem(Path authority, Path certificate, Path key) {
    try {
      return new PeerTls(
          SslContextBuilder.forServer(certificate.toFile(), key.toFile())
              .trustManager(authority.toFile())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(certificate.toFile(), key.toFile())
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

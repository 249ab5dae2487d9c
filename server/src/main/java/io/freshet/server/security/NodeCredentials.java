package io.freshet.server.security;

import com.google.common.collect.Comparators;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.network.PeerTls;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;

/** The folder of files with which a node may listen beyond loopback. */
public record NodeCredentials(Path folder) {
  /** The certificate of the authority that signs the cluster's nodes, and nothing else. */
  public Path authority() {
    return folder.resolve("ca.pem");
  }

  public Path certificate() {
    return folder.resolve("node.pem");
  }

  public Path privateKey() {
    return folder.resolve("node.key");
  }

  /** Holds the digest of the cluster's first admin key. */
  public Path adminDigest() {
    return folder.resolve("admin.sha256");
  }

  public PeerTls peerTls() {
    return PeerTls.of(authority(), keyManagers());
  }

  /**
   * The node's certificate and key, for both its ports. Netty's own reader would load Bouncy
   * Castle, which takes a start half a second. Without the wrapper, each handshake would parse the
   * key again.
   */
  public KeyManagerFactory keyManagers() {
    try {
      return new OpenSslCachingX509KeyManagerFactory(
          new PemKeyCertOptions()
              .setCertValue(Buffer.buffer(Files.readAllBytes(certificate())))
              .setKeyValue(Buffer.buffer(Files.readAllBytes(privateKey())))
              .getKeyManagerFactory(null));
    } catch (Exception unusable) {
      throw new UncheckedIOException(
          "cannot use the node's TLS files: " + unusable.getMessage(), new IOException(unusable));
    }
  }

  /** When the node's certificate stops being valid, which it does with its authority's too. */
  public Instant expiry() {
    return Comparators.min(
        Collections.min(endsIn(certificate())), Collections.max(endsIn(authority())));
  }

  private static List<Instant> endsIn(Path file) {
    try (InputStream pem = Files.newInputStream(file)) {
      List<Instant> ends =
          CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
              .map(one -> ((X509Certificate) one).getNotAfter().toInstant())
              .toList();
      if (ends.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return ends;
    } catch (IOException | CertificateException e) {
      throw new InvalidInputException(file + " is not a certificate: " + e.getMessage());
    }
  }

  /** Checks that every file is there, and gives the first admin key's digest. */
  public String readAdminDigest() {
    for (Path file : List.of(authority(), certificate(), privateKey(), adminDigest())) {
      if (!Files.isReadable(file)) {
        throw new InvalidInputException(
            "cannot read "
                + file
                + "; --credentials takes the folder named node that `freshet credentials` makes");
      }
    }
    try {
      return Files.readString(adminDigest()).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.freshet.server.security;

import io.freshet.model.InvalidInputException;
import io.freshet.runtime.network.PeerTls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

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
    return PeerTls.fromPem(authority(), certificate(), privateKey());
  }

  /** When the node's certificate stops being valid. */
  public Instant expiry() {
    try (InputStream pem = Files.newInputStream(certificate())) {
      return ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem))
          .getNotAfter()
          .toInstant();
    } catch (IOException | CertificateException e) {
      throw new InvalidInputException(certificate() + " is not a certificate: " + e.getMessage());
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

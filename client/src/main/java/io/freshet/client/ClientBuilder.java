package io.freshet.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link FreshetClient}. Bad ones raise {@link IllegalArgumentException}. */
public final class ClientBuilder {
  private final List<URI> urls;
  private final HttpClient.Builder http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3));
  private @Nullable String apiKey;
  private Duration timeout = Duration.ofSeconds(40);
  private Duration patience = Duration.ofMinutes(2);
  private LongSupplier clock = System::nanoTime;

  ClientBuilder(List<String> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one gateway");
    }
    this.urls = urls.stream().map(ClientBuilder::parse).toList();
  }

  public ClientBuilder apiKey(String key) {
    // Checked here, because the JDK's own refusal would quote the secret.
    if (!key.matches("[\\x21-\\x7e]+")) {
      throw new IllegalArgumentException("an API key is one word of printable ASCII");
    }
    apiKey = key;
    return this;
  }

  /** Trusts only the certificates in a PEM file, such as the cluster's {@code ca.pem}. */
  public ClientBuilder trust(Path pem) {
    try (InputStream in = Files.newInputStream(pem)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      http.sslContext(tls);
      return this;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot read a certificate from " + pem, e);
    }
  }

  /** How long one attempt may take; 40 s unless set. */
  public ClientBuilder timeout(Duration limit) {
    timeout = limit;
    return this;
  }

  /** How long a call goes on retrying without progress; 2 minutes unless set. */
  public ClientBuilder retryFor(Duration limit) {
    patience = limit;
    return this;
  }

  /** Lets a test decide which requests are late. */
  ClientBuilder clock(LongSupplier nanos) {
    clock = nanos;
    return this;
  }

  public FreshetClient build() {
    if (apiKey != null
        && urls.stream().anyMatch(url -> url.getScheme().equals("http") && !isLoopback(url))) {
      throw new IllegalArgumentException(
          "an API key is never sent in the clear; use an https:// URL");
    }
    return new FreshetClient(new Gateways(http.build(), urls, apiKey, timeout, patience, clock));
  }

  private static boolean isLoopback(URI url) {
    return url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }

  private static URI parse(String text) {
    URI url = text.matches("https?://[^\\s@?#]+") ? URI.create(text.replaceAll("/+$", "")) : null;
    if (url == null || url.getHost() == null || url.getPort() > 0xFFFF) {
      throw new IllegalArgumentException(
          "a gateway's URL must look like http://127.0.0.1:7400 or https://host:7400");
    }
    return url;
  }
}

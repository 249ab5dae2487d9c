package io.freshet.server.warm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.Role;
import io.freshet.runtime.Environment;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.HttpListener;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Api;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.routes.WarmUp;
import io.freshet.server.security.Grant;
import io.freshet.server.security.NodeCredentials;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The {@link Understudy}'s HTTP port, and the one client that knows its key. */
final class StageDoor implements Closeable {
  private static final WarmUp NOT_WAITING =
      new WarmUp() {
        @Override
        public List<String> problems() {
          return List.of();
        }

        @Override
        public void admit() {}
      };

  private final String key = "Bearer " + UUID.randomUUID();
  private final HttpListener listener;
  private final String url;
  private final Duration timeout;
  private final @Nullable SSLSocketFactory tls;

  StageDoor(Backend gateway, @Nullable NodeCredentials credentials, Duration timeout)
      throws IOException {
    this.timeout = timeout;
    tls = credentials == null ? null : trusting(credentials);
    InetSocketAddress address = Understudy.freePort();
    url =
        (tls == null ? "http://" : "https://") + address.getHostString() + ":" + address.getPort();
    Environment env = gateway.environment();
    List<Route> routes =
        Api.routes(
            new Backends(gateway),
            NOT_WAITING,
            null,
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            Set.of(Role.GATEWAY));
    listener =
        new HttpListener(
            routes,
            (_, request) ->
                isKey(String.valueOf(request.getHeader("Authorization")))
                    ? completedFuture(Grant.LOOPBACK)
                    : failedFuture(
                        new Refusal(
                            ErrorCode.UNAUTHENTICATED, "this port is for a node's own use")),
            env.memory(),
            env.meters());
    // Its threads start here, and the searches that they log are made up.
    Offstage.enter();
    try {
      listener.listen(address, credentials);
    } catch (RuntimeException failure) {
      listener.close();
      throw failure;
    } finally {
      Offstage.leave();
    }
  }

  /**
   * Gives the reply's body.
   *
   * @throws IOException unless the request succeeds
   */
  byte[] post(String path, byte[] body) throws IOException {
    HttpURLConnection request = open(path);
    request.setDoOutput(true);
    try (OutputStream out = request.getOutputStream()) {
      out.write(body);
    }
    return reply(request);
  }

  /** Gives the reply's body, as {@link #post} does. */
  byte[] get(String path) throws IOException {
    return reply(open(path));
  }

  private HttpURLConnection open(String path) throws IOException {
    var request = (HttpURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
      // The certificate names the machine, and the port is one that this process holds.
      secure.setHostnameVerifier((host, _) -> host.equals("127.0.0.1"));
    }
    request.setReadTimeout((int) timeout.toMillis());
    request.setRequestProperty("Authorization", key);
    return request;
  }

  private static byte[] reply(HttpURLConnection request) throws IOException {
    try (InputStream in = request.getInputStream()) {
      return in.readAllBytes();
    }
  }

  private boolean isKey(String header) {
    return MessageDigest.isEqual(header.getBytes(UTF_8), key.getBytes(UTF_8));
  }

  private static SSLSocketFactory trusting(NodeCredentials credentials) throws IOException {
    try (InputStream pem = Files.newInputStream(credentials.certificate())) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "self", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    listener.close();
  }
}

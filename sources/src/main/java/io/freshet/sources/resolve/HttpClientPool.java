package io.freshet.sources.resolve;

import io.freshet.model.InvalidInputException;
import io.freshet.sources.support.Activity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.ssl.SSLContexts;

/**
 * The process's HTTP clients, one for each set of trusted authorities. They check a server's name,
 * follow no redirect and retry nothing. Endpoints bound their open requests.
 */
final class HttpClientPool {
  private static final Map<List<Certificate>, CloseableHttpClient> CLIENTS =
      new ConcurrentHashMap<>();

  private HttpClientPool() {}

  /**
   * @param caFile PEM certificates; if it is empty, the JVM's authorities are trusted
   * @throws InvalidInputException if the file cannot be used
   */
  static CloseableHttpClient trusting(String caFile) {
    return CLIENTS.computeIfAbsent(
        caFile.isEmpty() ? List.of() : read(caFile), HttpClientPool::create);
  }

  /** Why a connection could not be secured, and what to do. */
  static String explain(SSLException failure) {
    if (failure instanceof SSLPeerUnverifiedException) {
      return "the server's certificate is for another host than the URL names";
    }
    return Activity.isUntrustedServer(failure)
        ? "the server's certificate is not from a trusted authority; name its authority in ca_file"
        : "TLS failed: " + Activity.describe(failure);
  }

  private static List<Certificate> read(String caFile) {
    try (InputStream in = Files.newInputStream(Path.of(caFile))) {
      List<Certificate> authorities =
          List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(in));
      if (authorities.isEmpty()) {
        throw new CertificateException();
      }
      return authorities;
    } catch (IOException e) {
      throw new InvalidInputException("the ca_file " + caFile + " cannot be read");
    } catch (CertificateException e) {
      throw new InvalidInputException("the ca_file " + caFile + " holds no PEM certificate");
    }
  }

  private static CloseableHttpClient create(List<Certificate> authorities) {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate authority : authorities) {
        trusted.setCertificateEntry("authority " + trusted.size(), authority);
      }
      return HttpClients.createMinimal(
          PoolingHttpClientConnectionManagerBuilder.create()
              .setTlsSocketStrategy(
                  new DefaultClientTlsStrategy(
                      SSLContexts.custom()
                          .loadTrustMaterial(authorities.isEmpty() ? null : trusted, null)
                          .build()))
              .setMaxConnTotal(Integer.MAX_VALUE)
              .setMaxConnPerRoute(Integer.MAX_VALUE)
              .setDefaultConnectionConfig(
                  ConnectionConfig.custom()
                      .setConnectTimeout(10, TimeUnit.SECONDS)
                      .setValidateAfterInactivity(1, TimeUnit.SECONDS)
                      .build())
              .build());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this JVM cannot set up TLS", e);
    }
  }
}

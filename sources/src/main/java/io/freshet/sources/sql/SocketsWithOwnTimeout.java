package io.freshet.sources.sql;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Properties;
import javax.net.SocketFactory;

/**
 * Gives each server of a URL the whole {@code connectTimeout}. The driver shares it among them, so
 * after a silent one it would leave the next a millisecond. The driver makes this class by name.
 */
public final class SocketsWithOwnTimeout extends SocketFactory {
  private final int timeoutMillis;

  public SocketsWithOwnTimeout(Properties properties) {
    timeoutMillis = 1000 * Integer.parseInt(properties.getProperty("connectTimeout"));
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress server, int left) throws IOException {
        super.connect(server, timeoutMillis);
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, local, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, local, localPort);
  }
}

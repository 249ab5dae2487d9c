package io.freshet.testbed.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The systems around the cluster of a trial, and the configuration that names them. */
final class Outside implements AutoCloseable {
  private final Services services;
  private final @Nullable SourceServers servers;

  /**
   * @param address where the nodes reach the stand-in services
   */
  Outside(HostAndPort address, Set<Feature> features) throws IOException {
    servers = features.contains(Feature.CONNECTORS) ? new SourceServers() : null;
    services = new Services(address);
  }

  Services services() {
    return services;
  }

  SourceServers servers() {
    return requireNonNull(servers, "the connectors were left out");
  }

  String configuration() {
    return Group.configuration(services.url()) + (servers == null ? "" : servers.configuration());
  }

  @Override
  public void close() {
    services.close();
    if (servers != null) {
      servers.close();
    }
  }
}

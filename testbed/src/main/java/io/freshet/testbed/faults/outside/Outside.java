package io.freshet.testbed.faults.outside;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.freshet.testbed.faults.history.Family;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Programme;
import io.freshet.testbed.faults.history.Reel;
import io.freshet.testbed.faults.history.Workload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The systems around the cluster of a trial, and the configuration that names them. */
public final class Outside implements AutoCloseable {
  private final Services services;
  private final @Nullable SourceServers servers;

  /**
   * @param address where the nodes reach the stand-in services
   * @param withServers whether to run PostgreSQL and Kafka
   */
  public Outside(HostAndPort address, boolean withServers) throws IOException {
    servers = withServers ? new SourceServers() : null;
    services = new Services(address);
  }

  public Services services() {
    return services;
  }

  public SourceServers servers() {
    return requireNonNull(servers, "the connectors were left out");
  }

  public String configuration(Workload workload) {
    return (workload == Workload.SWEEPS ? ListingTable.GROUPS : Group.configuration(services.url()))
        + (workload == Workload.CHILDREN ? Family.GROUPS : "")
        + (workload == Workload.SIGHT ? Reel.GROUPS + Programme.GROUP_AND_RULE : "")
        + (servers == null ? "" : servers.configuration(workload));
  }

  @Override
  public void close() {
    services.close();
    if (servers != null) {
      servers.close();
    }
  }
}

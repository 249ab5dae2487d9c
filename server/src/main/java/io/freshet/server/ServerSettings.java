package io.freshet.server;

import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.security.NodeCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that starts one node.
 *
 * @param self the address at which peers reach it
 * @param peerBind where it listens for peers
 * @param httpBind where it listens for clients
 * @param credentials null only for a node that listens on loopback alone
 * @param rehearsal how long it may warm up
 */
public record ServerSettings(
    Path data,
    NodeId self,
    InetSocketAddress peerBind,
    InetSocketAddress httpBind,
    NodeSettings node,
    ClusterSettings cluster,
    @Nullable NodeCredentials credentials,
    Duration rehearsal) {

  /**
   * @throws InvalidInputException if other machines could reach a node that has no credentials
   */
  public ServerSettings {
    for (InetSocketAddress address : List.of(peerBind, httpBind)) {
      if (address.isUnresolved()) {
        throw new UnavailableException(
            "the host name " + Names.quote(address.getHostString()) + " does not resolve");
      }
      if (credentials == null && !address.getAddress().isLoopbackAddress()) {
        throw new InvalidInputException(
            "listening on "
                + address.getHostString()
                + " would open this node to other machines, so it needs"
                + " credentials. Make them with `freshet credentials --dir DIR --host HOST...`, and start every node with"
                + " --credentials DIR/node");
      }
    }
  }
}

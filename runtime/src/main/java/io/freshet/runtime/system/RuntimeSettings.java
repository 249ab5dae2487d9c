package io.freshet.runtime.system;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.network.PeerTls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a node lives.
 *
 * @param self the address that it advertises to its peers
 * @param bind the address that it listens on
 * @param data its folder, which is made if need be
 * @param tls null for plain connections
 */
public record RuntimeSettings(
    NodeId self, InetSocketAddress bind, Path data, @Nullable PeerTls tls, Release release) {
  public RuntimeSettings(NodeId self, InetSocketAddress bind, Path data, @Nullable PeerTls tls) {
    this(self, bind, data, tls, Release.THIS);
  }
}

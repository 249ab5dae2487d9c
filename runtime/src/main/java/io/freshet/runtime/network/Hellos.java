package io.freshet.runtime.network;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.rpc.Transport;
import io.freshet.runtime.wire.Hello;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether two nodes may speak, by their hellos. Both sides come to the same answer. */
final class Hellos {
  private Hellos() {}

  static boolean shareCluster(Hello one, Hello other) {
    return !one.getCluster().isEmpty() && one.getCluster().equals(other.getCluster());
  }

  /** Why they must not speak, or null if they may. */
  static @Nullable String clash(Hello one, Hello other) {
    return Stream.of(
            clashOfClusters(one, other),
            tooFarApart(one, other),
            tooFarApart(other, one),
            unspoken(one, other),
            unspoken(other, one))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  static @Nullable String clashOfClusters(Hello one, Hello other) {
    return Transport.clash(
        new NodeId(one.getFrom()),
        one.getCluster(),
        new NodeId(other.getFrom()),
        other.getCluster());
  }

  /** Once it had joined, such a node would finish an upgrade that nobody has asked to finish. */
  private static @Nullable String ahead(Hello newcomer, Hello member) {
    return newcomer.getLevel() > member.getLevel()
        ? "the folder of %s is of level %d, which is too new for %s at level %d"
            .formatted(newcomer.getFrom(), newcomer.getLevel(), member.getFrom(), member.getLevel())
        : null;
  }

  /**
   * A release that lacks the cluster's level writes later formats, which the other must not get.
   */
  private static @Nullable String tooFarApart(Hello member, Hello other) {
    int level = member.getLevel();
    boolean lacksIt = level < member.getOldestLevel();
    return member.getCluster().isEmpty() || lacksIt == (level < other.getOldestLevel())
        ? null
        : ("%s is at level %d, at which its %s does not work with the %s of %s, since one is too new."
                + " Stop every node, and then start them all with the newer release")
            .formatted(
                member.getFrom(), level, releaseOf(member), releaseOf(other), other.getFrom());
  }

  private static Release releaseOf(Hello hello) {
    return new Release(hello.getRelease(), hello.getOldestLevel(), hello.getNewestLevel());
  }

  private static @Nullable String unspoken(Hello sender, Hello receiver) {
    if (sender.getCluster().isEmpty() && !receiver.getCluster().isEmpty()) {
      return ahead(sender, receiver);
    }
    Release release = releaseOf(receiver);
    int written = Math.max(sender.getLevel(), sender.getOldestLevel());
    // Two nodes without a cluster need only some level in common.
    int level =
        sender.getCluster().isEmpty()
            ? Math.max(written, Math.min(sender.getNewestLevel(), release.newestLevel()))
            : written;
    return release.speaks(level)
        ? null
        : "%s is at level %d, and the %s of %s is too %s for that"
            .formatted(
                sender.getFrom(),
                level,
                release,
                receiver.getFrom(),
                level > release.newestLevel() ? "old" : "new");
  }
}

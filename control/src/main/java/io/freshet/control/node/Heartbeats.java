package io.freshet.control.node;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Consensus;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.control.group.Protocol;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Speeds;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Request;
import io.freshet.control.wire.ShardReport;
import io.freshet.control.wire.Usage;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the control leader that this node lives, and how its replicas stand. The first heartbeat
 * joins the cluster, and each reply brings the deltas that the node has missed.
 */
public final class Heartbeats {
  private static final Duration LEAVE_WAIT = Duration.ofMillis(500);

  private final Environment env;
  private final LocalLayout local;
  private final LeaderLink link;
  private final Deputy deputy;
  private final Member self;
  private final ByteString firstConfiguration;
  private final LongSupplier incarnation;
  private final Consensus consensus;
  private final DiskWatch disk;
  private final Map<Integer, GroupMembers> led = new TreeMap<>();
  private final Map<Integer, ShardReport> reports = new TreeMap<>();
  private final Set<Integer> searchReady = new TreeSet<>();
  private final Set<Integer> stagingReady = new TreeSet<>();
  private ByteString reportedConfiguration = ByteString.EMPTY;
  private final Map<Integer, Long> items = new TreeMap<>();
  private volatile @Nullable Usage usage;
  private long beats;
  private long diskWorkedAtNanos;
  private int speed;
  private Warmth warmth = Warmth.READY;
  private boolean beatQueued;

  public Heartbeats(
      Environment env,
      LocalLayout local,
      LeaderLink link,
      Deputy deputy,
      NodeSettings settings,
      @Nullable Configuration first,
      LongSupplier incarnation,
      Consensus consensus) {
    this.consensus = consensus;
    this.diskWorkedAtNanos = env.loop().nanoTime();
    this.incarnation = incarnation;
    this.env = env;
    this.local = local;
    this.link = link;
    this.deputy = deputy;
    String address = env.self().address();
    disk =
        new DiskWatch(
            env,
            consensus::isDiskFailing,
            () -> local.latest().connectors().getNodeBySourceMap().containsValue(address));
    self =
        Member.newBuilder()
            .setAddress(address)
            .addAllRoles(settings.roles().stream().sorted().map(Role::name).toList())
            .setZone(
                settings.zone().isEmpty() ? address.replaceFirst(":\\d+$", "") : settings.zone())
            .setUrl(settings.url())
            .setCores(env.workers().cores())
            .setRelease(env.level().release().name())
            .setOldestLevel(env.level().release().oldestLevel())
            .setNewestLevel(env.level().release().newestLevel())
            .build();
    firstConfiguration = first == null ? ByteString.EMPTY : first.encode();
    link.onNewTarget(this::beatSoon);
    deputy.sendsWith(this::beatSoon);
    local.onChange(this::layoutChanged);
    env.loop().execute(this::beatRegularly);
  }

  /** This node as it describes itself. */
  public Member self() {
    return self;
  }

  public void searchReady(int shard, boolean ready) {
    if (ready ? searchReady.add(shard) : searchReady.remove(shard)) {
      beatSoon();
    }
  }

  public void publish(Warmth now) {
    warmth = now;
    beatSoon();
  }

  /** It goes with the next regular heartbeat. */
  public void uses(Usage measured) {
    usage = measured;
  }

  void reportItems(int shard, long count) {
    items.put(shard, count);
  }

  void stagingReady(int shard, boolean ready) {
    if (ready ? stagingReady.add(shard) : stagingReady.remove(shard)) {
      beatSoon();
    }
  }

  /** Notes a shard's members while this node leads it, and null otherwise. */
  void leads(int shard, @Nullable GroupMembers members) {
    if (!Objects.equals(members, members == null ? led.remove(shard) : led.put(shard, members))) {
      beatSoon();
    }
  }

  void report(int shard, @Nullable ShardReport report) {
    if (!Objects.equals(
        report, report == null ? reports.remove(shard) : reports.put(shard, report))) {
      beatSoon();
    }
  }

  public CompletableFuture<Void> leave() {
    local.leave();
    return link.call(request(), LEAVE_WAIT).handle((_, _) -> true).thenRun(() -> {});
  }

  private void layoutChanged() {
    Layout layout = local.latest();
    searchReady.removeIf(shard ->
        shard < layout.shards().size()
            && !Layout.holders(layout.shards().get(shard).getSearch()).contains(self.getAddress()));
    if (!layout.configuration().equals(reportedConfiguration)) {
      beatSoon(); // Whoever applied it is waiting.
    }
  }

  private void beatRegularly() {
    beat();
    Duration period = Protocol.heartbeatPeriod(local.latest().members().size());
    env.loop().schedule(period, this::beatRegularly);
  }

  private void beatSoon() {
    if (!beatQueued) {
      beatQueued = true;
      env.loop().execute(this::beat);
    }
  }

  private void beat() {
    beatQueued = false;
    if (!local.hasLeft()) {
      reportedConfiguration = local.latest().configuration();
      link.probe(request());
    }
  }

  private boolean hasDiskFailedForLong(Layout layout) {
    long now = env.loop().nanoTime();
    if (!consensus.isDiskFailing()) {
      diskWorkedAtNanos = now;
    }
    return now - diskWorkedAtNanos
        > Duration.ofMillis(layout.policy().getReplaceAfterMillis()).toNanos();
  }

  private Request.Builder request() {
    Layout layout = local.latest();
    speed = Speeds.settle(speed, env.workers().speed());
    items.keySet().retainAll(led.keySet());
    Heartbeat.Builder beat = Heartbeat.newBuilder().putAllItemsByLedShard(items);
    Optional.ofNullable(usage).ifPresent(beat::setUsage);
    return Request.newBuilder()
        .addAllCarried(deputy.takeUnsent())
        .setHeartbeat(
            beat.setSelf(
                    self.toBuilder()
                        .setSpeed(speed)
                        .setFailing(hasDiskFailedForLong(layout))
                        .setBadDisk(disk.isUnfit())
                        .setCold(warmth == Warmth.COLD)
                        .setWarming(warmth == Warmth.WARMING))
                .setVersion(layout.version())
                .putAllLed(led)
                .putAllShardReports(reports)
                // No warm copy may go for one that could not bear its searches.
                .addAllSearchReady(warmth == Warmth.READY ? searchReady : Set.of())
                .addAllStagingReady(stagingReady)
                .addAllProblems(consensus.problems())
                .setLeaving(local.hasLeft())
                .setIncarnation(incarnation.getAsLong())
                .setNumber(++beats)
                .setFirstConfiguration(
                    layout.configuration().isEmpty() ? firstConfiguration : ByteString.EMPTY));
  }
}

package io.freshet.control.node;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Consensus;
import io.freshet.control.CollectionId;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.control.group.Protocol;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Speeds;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Request;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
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
  private final Conditions conditions;
  private final Map<Long, CopyReports> copies = new TreeMap<>();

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
        new DiskWatch(env, consensus::isDiskFailing, () -> local.latest().runsConnector(address));
    conditions = new Conditions(env, consensus::writeWait);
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

  public CopyReports reportsOf(CollectionId id) {
    return copies.computeIfAbsent(id.number(), _ -> new CopyReports(this::beatSoon));
  }

  public void publish(Warmth now) {
    warmth = now;
    beatSoon();
  }

  public CompletableFuture<Void> leave() {
    local.leave();
    return link.call(request(), LEAVE_WAIT).handle((_, _) -> true).thenRun(() -> {});
  }

  private void layoutChanged() {
    if (copies.keySet().removeIf(local.latest()::hasDropped)) {
      beatSoon(); // Whoever dropped it is waiting.
    }
    local.collections().forEach(own -> reportsOf(own.id()).follow(own.latest(), self.getAddress()));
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
    Heartbeat.Builder beat = reportsOf(CollectionId.DEFAULT).toHeartbeat(warmth);
    for (Layout.Part part : layout.collections().values()) {
      Heartbeat own = reportsOf(part.id()).toHeartbeat(warmth).build();
      if (own.getSerializedSize() > 0) {
        beat.putCollections(part.id().number(), own);
      }
    }
    // A leader of release 0.6.0 would take each change of it for news, and plan again.
    if (env.level().isSince07()) {
      beat.setCondition(conditions.latest());
    }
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
                .addAllProblems(consensus.problems())
                .setLeaving(local.hasLeft())
                .setIncarnation(incarnation.getAsLong())
                .setNumber(++beats)
                .setFirstConfiguration(
                    layout.configuration().isEmpty() ? firstConfiguration : ByteString.EMPTY));
  }
}

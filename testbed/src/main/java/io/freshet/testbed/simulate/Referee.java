package io.freshet.testbed.simulate;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.FormatMethod;
import io.freshet.runtime.rpc.Header;
import io.freshet.simulation.Network;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a run's story, and keeps its first violation, which ends the run after the present step.
 */
final class Referee {
  private static final Logger LOG = LoggerFactory.getLogger(Referee.class);

  private final World world;
  private final Consumer<String> narrator;
  private final Hasher digest = Hashing.murmur3_128().newHasher();
  private @Nullable Violation violation;

  Referee(World world, Consumer<String> narrator) {
    this.narrator = narrator;
    this.world = world;
    world.afterEachStep(this::throwIfViolated);
    world.onNodeFailure(
        (node, cause) -> fail(Check.NODES_KEEP_RUNNING, node + " stopped: " + cause, cause));
    world.network().observe(this::sent);
  }

  private void sent(Network.Message message) {
    digest.putLong(world.now().toNanos()).putInt(message.bytes());
    if (LOG.isTraceEnabled()) {
      Header header = message.header();
      LOG.trace(
          "to {}: {} {} #{}, {} bytes",
          message.to(),
          header.name(),
          header.kind(),
          header.call() % 10_000,
          message.bytes());
    }
  }

  /** Remembered rather than thrown, since node code around the caller might catch it. */
  @FormatMethod
  void require(boolean holds, Check check, String format, @Nullable Object... details) {
    if (!holds) {
      fail(check, format.formatted(details), null);
    }
  }

  void fail(Check check, String message, @Nullable Throwable cause) {
    if (violation == null) {
      violation = new Violation(check, "at " + clock() + ", " + message, cause);
    }
  }

  void throwIfViolated() {
    if (violation != null) {
      throw violation;
    }
  }

  /** Runs the world until a condition holds; not getting there in time breaks the check. */
  void await(Check check, Duration limit, BooleanSupplier condition, Supplier<String> problem) {
    if (!world.tryRunUntil(condition, limit)) {
      fail(check, problem.get() + " after " + limit.toSeconds() + " s", null);
    }
    throwIfViolated();
  }

  /** Notes a fault or a phase. */
  void tell(String event) {
    narrator.accept(clock() + "  " + event);
  }

  /** A hash of the time and size of every message, which differs if two runs differ at all. */
  String finishDigest() {
    return digest.putLong(world.steps()).hash().toString().substring(0, 16);
  }

  private String clock() {
    return String.format(Locale.ROOT, "%.3f s", world.now().toNanos() / 1e9);
  }
}

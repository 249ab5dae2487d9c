package io.freshet.sources.support;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.freshet.model.SourceState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.security.cert.CertPathBuilderException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one connector, lookup or derivation is doing, for status, metrics and the log. */
public final class Activity {
  private static final Logger LOG = LoggerFactory.getLogger(Activity.class);
  private static final long PROBLEM_SHOWN_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long LOG_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_DETAIL_CHARS = 1000;

  /** As {@code SourceStatus} has them. */
  public record State(String name, String detail) {}

  /**
   * What is known of a program that carries changes from their origin to the source's log.
   *
   * @param ranUntilNanos null if it has never been seen to run
   * @param trouble why that is no later
   */
  public record Relay(@Nullable Long ranUntilNanos, String trouble) {}

  private final Clock clock;
  private final String name;
  private final String kind;
  private final Secrets secrets = new Secrets();
  private final Map<String, List<String>> findings = new TreeMap<>();
  private final Counter changes;
  private final Counter problems;
  private State state = new State("starting", "");
  private boolean needsProof;
  private BooleanSupplier hasWorkLeft = () -> false;
  private @Nullable Long currentAsOfNanos;
  private @Nullable Relay relay;
  private String problem = "";
  private long problemAt;
  private long loggedAt;

  public Activity(String name, String kind, MeterRegistry meters) {
    this(name, kind, meters, Clock.SYSTEM);
  }

  public Activity(String name, String kind, MeterRegistry meters, Clock clock) {
    this.clock = clock;
    problemAt = clock.nanoTime() - PROBLEM_SHOWN_NANOS;
    loggedAt = clock.nanoTime() - LOG_GAP_NANOS;
    this.name = name;
    this.kind = kind;
    Tags tags = Tags.of("source", name, "kind", kind);
    changes = meters.counter("freshet.source.changes", tags);
    problems = meters.counter("freshet.source.problems", tags);
  }

  public String name() {
    return name;
  }

  public String kind() {
    return kind;
  }

  /** Settings are expanded through this, so that no report repeats a secret. */
  public Secrets secrets() {
    return secrets;
  }

  public void count(int acknowledged) {
    changes.increment(acknowledged);
  }

  public long changes() {
    return (long) changes.count();
  }

  public synchronized void enter(String stateName, String detail) {
    State next = new State(stateName, detail);
    if (stateName.equals("paused") && !next.equals(state)) {
      LOG.warn("{} {} is paused: {}", kind, name, detail);
    }
    state = next;
  }

  /** Reports a failure that will be tried again. It shows for some seconds. */
  public void problem(Throwable failure) {
    problem(describe(failure));
  }

  public synchronized void problem(String text) {
    problems.increment();
    problem = shown(text);
    problemAt = clock.nanoTime();
    if (problemAt - loggedAt >= LOG_GAP_NANOS) {
      loggedAt = problemAt;
      LOG.warn("{} {}: {}", kind, name, problem);
    }
  }

  public synchronized State state() {
    boolean recent = clock.nanoTime() - problemAt < PROBLEM_SHOWN_NANOS;
    if (recent && !state.name().equals("paused")) {
      return new State("retrying", problem);
    }
    if (!needsProof || !state.name().equals("running")) {
      return state;
    }
    if (relay != null
        && (relay.ranUntilNanos() == null
            || clock.nanoTime() - relay.ranUntilNanos() > SourceState.PROMISED.toNanos())) {
      return new State("behind", relay.trouble());
    }
    Duration lag = provenLag();
    if (lag == null) {
      return new State("starting", "reading the changes that were made meanwhile");
    }
    return lag.compareTo(SourceState.PROMISED) > 0
        ? new State("behind", "changes of the last " + lag.toSeconds() + " s may not be staged yet")
        : state;
  }

  /**
   * Whether a connector is at the end of its log, with its snapshot and sweeps done. Single items
   * may still be in trouble, and a question may wait for an operator.
   */
  public synchronized boolean isCaughtUp() {
    Duration lag = provenLag();
    return (state.name().equals("running") || state.name().equals("paused"))
        && lag != null
        && lag.compareTo(SourceState.PROMISED) <= 0
        && !hasWorkLeft.getAsBoolean();
  }

  /** The same by a proof from after this {@link Clock#nanoTime}. */
  synchronized boolean isCaughtUpSince(long nanos) {
    return isCaughtUp() && currentAsOfNanos != null && currentAsOfNanos - nanos > 0;
  }

  /** Work that a pause may hide from the state. The test must not block. */
  public synchronized void isBusyWhile(BooleanSupplier test) {
    hasWorkLeft = test;
  }

  /** From now on it shows as running only while a {@link Lag} proves it current. */
  synchronized void requireProof() {
    needsProof = true;
  }

  synchronized void currentAsOf(long nanos) {
    currentAsOfNanos = nanos;
  }

  /**
   * The {@link Clock#nanoTime} as of which staging holds all of the source. There is none while a
   * snapshot, a sweep or a question stands between the two, even if live changes flow.
   */
  public synchronized OptionalLong wholeAsOfNanos() {
    Long relayed = relay == null ? currentAsOfNanos : relay.ranUntilNanos();
    return currentAsOfNanos != null
            && relayed != null
            && state.name().equals("running")
            && !hasWorkLeft.getAsBoolean()
        ? OptionalLong.of(relayed - currentAsOfNanos < 0 ? relayed : currentAsOfNanos)
        : OptionalLong.empty();
  }

  /** The source counts as current only as far as its relay has run. */
  public synchronized void relayedBy(Relay known) {
    relay = new Relay(known.ranUntilNanos(), shown(known.trouble()));
  }

  /**
   * Replaces one check's problems. Status shows them although the source's changes flow.
   *
   * @param check any name that tells it from the others
   */
  public synchronized void found(String check, List<String> problemsNow) {
    findings.put(check, problemsNow.stream().map(this::shown).toList());
  }

  public synchronized List<String> findings() {
    return findings.values().stream().flatMap(List::stream).toList();
  }

  private String shown(String text) {
    return Ascii.truncate(secrets.redact(text), MAX_DETAIL_CHARS, "...");
  }

  /** How long ago the source's log ended where staging has now got; null if that is not known. */
  public synchronized @Nullable Duration provenLag() {
    return currentAsOfNanos == null ? null : Duration.ofNanos(clock.nanoTime() - currentAsOfNanos);
  }

  /** Whether TLS failed because no trusted authority had signed the server's certificate. */
  public static boolean isUntrustedServer(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(CertPathBuilderException.class::isInstance);
  }

  /** The messages of a failure and its causes, without the wrappers that futures add. */
  public static String describe(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(cause -> !(cause instanceof CompletionException))
        .filter(cause -> !(cause instanceof ExecutionException))
        .map(cause -> Objects.toString(cause.getMessage(), cause.getClass().getSimpleName()))
        .distinct()
        .collect(Collectors.joining(": "));
  }
}

package io.freshet.testbed.faults;

import com.google.common.collect.Sets;
import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.check.Checker;
import io.freshet.testbed.faults.check.Findings;
import io.freshet.testbed.faults.check.Summary;
import io.freshet.testbed.faults.clients.Access;
import io.freshet.testbed.faults.clients.Client;
import io.freshet.testbed.faults.clients.Crowd;
import io.freshet.testbed.faults.clients.Feature;
import io.freshet.testbed.faults.clients.FeatureClients;
import io.freshet.testbed.faults.clients.FirstLoader;
import io.freshet.testbed.faults.clients.LateSender;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.faults.clients.OwnAudit;
import io.freshet.testbed.faults.clients.Pacer;
import io.freshet.testbed.faults.clients.Recorder;
import io.freshet.testbed.faults.clients.Traffic;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One run against a cluster: set-up, load while faults strike, the final pass, and the verdict. */
final class Trial implements AutoCloseable {
  private static final String HISTORY = "history.jsonl.gz";

  /** Below this rate the features' clients slow down with the load, to suit a small machine. */
  private static final int FULL_PACE_RATE = 2000;

  /**
   * @param rate live changes a second
   * @param items how many items they are spread over
   */
  record Load(long seed, int rate, int items, Set<Feature> features, Workload workload) {
    Load without(Feature... leftOut) {
      return new Load(seed, rate, items, Sets.difference(features, Set.of(leftOut)), workload);
    }
  }

  record Result(Findings findings, String summary) {}

  final Recorder recorder;
  final Operator operator;
  final Crowd crowd;
  final LateSender lateSender;

  private final Access access;
  private final Http http;
  private final Outside outside;
  private final Path dir;
  private final List<Path> disks;
  private final List<String> troubles = new ArrayList<>();
  private final String run;

  /**
   * @param dir for the clients' files, and for the history if a promise breaks
   * @param disks the nodes' data folders, if they are on this machine
   */
  Trial(Access access, Outside outside, Path dir, List<Path> disks) {
    this(
        access,
        outside,
        dir,
        disks,
        "r" + Long.toHexString(ThreadLocalRandom.current().nextLong() >>> 40));
  }

  /** A trial of another collection of the same cluster, whose items have the same ids. */
  Trial beside(String collection, Outside its, Path itsDir) {
    return new Trial(access.in(collection), its, itsDir, List.of(), run);
  }

  private Trial(Access access, Outside outside, Path dir, List<Path> disks, String run) {
    this.run = run;
    this.disks = disks;
    this.access = access;
    this.outside = outside;
    this.dir = dir;
    http = access.http();
    recorder = new Recorder(http, outside.services());
    operator = new Operator(http, recorder);
    lateSender = new LateSender(access, http, recorder, operator);
    crowd = new Crowd(access, http, recorder, operator);
  }

  /** Before {@link #run}, whose verdict covers this too: a first load, while faults strike. */
  void loadFirst(long seed, Consumer<Runnable> faults) {
    try (Pacer pacer = new Pacer(recorder, seed)) {
      FirstLoader loader = new FirstLoader(recorder, run);
      loader.start(pacer);
      attempt(() -> faults.accept(() -> loader.awaitProgress(operator)));
      pacer.stopWriting();
      attempt(() -> drain(pacer, List.of()));
      attempt(() -> operator.await("every copy to hold the first load", operator::isHealthy));
    }
  }

  /**
   * @param expected about how long the faults will take
   * @param timed whether freshness is judged
   * @param faults runs under load, and throws a {@link CommandException} if the cluster stays
   *     broken
   */
  Result run(Load load, Duration expected, boolean timed, Consumer<Traffic> faults)
      throws IOException {
    Traffic traffic = new Traffic(recorder, http, run, load.rate(), load.items(), expected);
    FeatureClients features =
        new FeatureClients(recorder, operator, http, access, outside, dir, run);
    boolean sweeps = load.workload() == Workload.SWEEPS;
    List<Client> main = sweeps ? List.of() : List.of(traffic);
    List<Client> others = new ArrayList<>(sweeps ? List.of() : features.of(load.features()));
    others.addAll(features.of(load.workload(), load.features(), load.rate(), load.items(), disks));
    List<Client> clients = Stream.concat(main.stream(), others.stream()).toList();
    if (load.workload() == Workload.CORRECTIONS) {
      recorder.askForShortPages();
    }
    try {
      try (Pacer pacer = new Pacer(recorder, load.seed())) {
        operator.openConnections();
        clients.forEach(Client::create);
        clients.forEach(Client::awaitArrival);
        operator.await("the first items to be served", operator::isSettled);
        main.forEach(client -> client.start(pacer));
        pacer.slowDown(Math.max(1, FULL_PACE_RATE / load.rate()));
        others.forEach(client -> client.start(pacer));
        attempt(() -> faults.accept(traffic));
        pacer.stopWriting();
        attempt(() -> drain(pacer, clients));
      }
      main.forEach(_ -> attempt(() -> operator.readFinalState(recorder.writes())));
      clients.forEach(client -> attempt(client::finish));
    } finally {
      clients.forEach(Client::close);
    }
    return judge(timed && !sweeps);
  }

  private void drain(Pacer pacer, List<Client> clients) {
    operator.await("the open writes to be acknowledged", () -> !pacer.hasOpenWrites());
    clients.forEach(Client::awaitArrival);
    operator.await("the backlog to be served", operator::isSettled);
    Tasks.sleep(Checker.PROMISED);
  }

  private Result judge(boolean timed) throws IOException {
    List<Event> history = recorder.history();
    Checker.Verdict verdict = Checker.check(history, timed);
    Findings findings = verdict.findings();
    if (troubles.isEmpty()) {
      attempt(() -> new OwnAudit(http, findings).run());
    }
    troubles.forEach(trouble -> findings.add(Findings.Promise.RECOVERS, trouble));
    if (!findings.broken().isEmpty()) {
      recorder.save(dir.resolve(HISTORY));
    }
    return new Result(findings, Summary.of(history, verdict.delays()));
  }

  /** A cluster that is stuck still has a history worth judging. */
  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (CommandException e) {
      troubles.add(e.getMessage());
    }
  }

  @Override
  public void close() {
    http.close();
  }
}

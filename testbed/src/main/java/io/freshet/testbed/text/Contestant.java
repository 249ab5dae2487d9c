package io.freshet.testbed.text;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.workload.Dice;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One running engine, and its load. Each contestant is asked the same searches in one order. */
public final class Contestant implements AutoCloseable {
  public static final int UPDATES_A_SECOND = 5000;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int LOAD_BATCH = 2000;
  private static final int UPDATE_BATCH = 250;

  /** Each has one thread for its connections, and one such thread would be the bottleneck. */
  private static final int CLIENTS = 4;

  private static final int SEARCHES_PER_CLIENT = 8;

  /** The CPU is all that the engine's process used, that of any updates too. */
  public record Round(double searchesPerSecond, double cpuMicros, double updatesPerSecond) {}

  private final Engine engine;
  private final Corpus corpus;
  private final DoubleSupplier cpuSeconds;
  private final List<Http> clients;
  private final AtomicLong asked = new AtomicLong();
  private long version;

  public Contestant(Engine engine, String url, Corpus corpus, DoubleSupplier cpuSeconds) {
    this.engine = engine;
    this.corpus = corpus;
    this.cpuSeconds = cpuSeconds;
    clients = Stream.generate(() -> new Http(List.of(url), TIMEOUT)).limit(CLIENTS).toList();
  }

  /** What the engine has used so far. */
  public double cpuSeconds() {
    return cpuSeconds.getAsDouble();
  }

  public void load() {
    List<Integer> numbers = IntStream.range(0, corpus.items()).boxed().toList();
    try (Tasks tasks = new Tasks(2)) {
      for (List<Integer> batch : Lists.partition(numbers, LOAD_BATCH)) {
        tasks.start(() -> engine.load(clients.getFirst(), Lists.transform(batch, corpus::item)));
      }
    }
    engine.finishLoading(clients.getFirst(), corpus.items());
  }

  /** Searches flat out. It throws at the first answer that is wrong. */
  public Round run(Duration length, boolean withUpdates) {
    AtomicLong answered = new AtomicLong();
    AtomicLong updated = new AtomicLong();
    double cpuBefore = cpuSeconds.getAsDouble();
    long start = System.nanoTime();
    long end = start + length.toNanos();
    try (Tasks tasks = new Tasks()) {
      for (int i = 0; i < CLIENTS * SEARCHES_PER_CLIENT; i++) {
        Http http = clients.get(i % CLIENTS);
        tasks.start(() -> {
          while (System.nanoTime() < end && !tasks.hasFailed()) {
            answered.addAndGet(search(http) ? 1 : 0);
          }
        });
      }
      if (withUpdates) {
        tasks.start(() -> updated.set(update(start, end)));
      }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    double cpu = cpuSeconds.getAsDouble() - cpuBefore;
    return new Round(answered.get() / seconds, cpu * 1e6 / answered.get(), updated.get() / seconds);
  }

  /** False if the engine refused it for now. */
  private boolean search(Http http) {
    Corpus.Question question = corpus.question(asked.getAndIncrement());
    Http.Reply reply = engine.search(http, question);
    if (reply.status() == 429) {
      return false;
    }
    List<Integer> hits =
        engine
            .hits(reply.require("search"))
            .valueStream()
            .map(hit -> Integer.valueOf(hit.path("id").asString()))
            .toList();
    if (!corpus.isAnswer(question, hits)) {
      throw new CommandException("a wrong answer to " + question + ": " + reply);
    }
    return true;
  }

  /** Returns how many were acknowledged. */
  private long update(long start, long end) {
    long acknowledged = 0;
    for (long sent = 0; System.nanoTime() < end; sent += UPDATE_BATCH) {
      Dice dice = new Dice(++version);
      List<Integer> items =
          Stream.generate(() -> dice.nextInt(corpus.items())).limit(UPDATE_BATCH).toList();
      acknowledged += engine.update(clients.getFirst(), items, version).isOk() ? UPDATE_BATCH : 0;
      Tasks.sleepUntil(start + (sent + UPDATE_BATCH) * 1_000_000_000 / UPDATES_A_SECOND);
    }
    return acknowledged;
  }

  @Override
  public void close() {
    clients.forEach(Http::close);
  }
}

package io.freshet.testbed.load;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Target.Served;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The reads of one phase. */
record Viewers(
    Plan plan, Phase phase, Window window, Target target, ReadChecker reads, Findings findings) {
  static final int OPEN_QUERIES = 1000;

  /** More in a second are a {@link Flood}, of which only a few are timed and checked. */
  private static final double MOST_QUERIES = 15_000;

  private static final double QUERIES_IN_A_FLOOD = 500;

  /** One client's thread would otherwise be the limit of large nodes. */
  private static final int VIEWERS_A_CLIENT = 16;

  /** Checking a reply costs more than making it, so only so many are checked in a second. */
  private static final int CHECKS_A_SECOND = 200;

  private static final int HOT_READS_IN_A_ROW = 3;
  private static final Duration HOT_READ_PAUSE = Duration.ofMillis(150);
  private static final int HOT_ITEMS = 4;
  private static final Set<Group> HOT_GROUPS =
      Set.of(Group.CATALOG, Group.ENGAGEMENT, Group.QUALITY, Group.MODERATION);

  /**
   * Offers viewers' queries until the window closes.
   *
   * @param issued how many this part has made in all phases, so that no phase repeats another's
   */
  void query(AtomicLong issued) {
    double rate = phase.queries() / plan.parts();
    if (phase.queries() == Phase.FLAT_OUT
        || rate <= MOST_QUERIES
        || !(target instanceof FreshetTarget)) {
      query(issued, rate);
      return;
    }
    try (Tasks beside = new Tasks()) {
      beside.start(
          () -> new Flood(plan, phase, window, target.http()).run(rate - QUERIES_IN_A_FLOOD));
      query(issued, QUERIES_IN_A_FLOOD);
    }
  }

  private void query(AtomicLong issued, double rate) {
    QueryStream stream = new QueryStream(plan.seed(), phase.vectors());
    boolean flatOut = phase.queries() == Phase.FLAT_OUT;
    long nextCheck = 0;
    target.http().spreadViewers(Math.ceilDiv(plan.viewers(), VIEWERS_A_CLIENT));
    try (Tasks open = new Tasks(flatOut ? plan.viewers() * target.http().nodes() : OPEN_QUERIES)) {
      for (long count = 0; !window.isClosed(); count++) {
        open.awaitRoom();
        long due = flatOut ? System.nanoTime() : window.start() + (long) (count * 1e9 / rate);
        Tasks.sleepUntil(due);
        boolean check = due >= nextCheck;
        nextCheck = check ? due + 1_000_000_000 / CHECKS_A_SECOND : nextCheck;
        long number = issued.getAndIncrement() * plan.parts() + plan.part();
        long inARow = count;
        open.start(() -> ask(phase.shape(stream.at(number), inARow), due, check));
      }
    }
  }

  private void ask(Search search, long due, boolean check) {
    long began = System.nanoTime();
    Http.Reply reply = target.search(Http.ANY, search);
    window.timeSince(Measurement.QUERY, due);
    window.time(Measurement.QUERY_UNSENT, due, began - due);
    window.count(Measurement.REPEATED_QUERIES, reply.attempts() - 1);
    if (reply.isOk()) {
      window.count(Measurement.QUERIES, 1);
    } else {
      window.countFailure(Measurement.FAILED_QUERIES, reply.cause(), 1, due, reply.toString());
    }
    if (reply.status() == 400) {
      findings.fail(Check.HITS_MATCH_THEIR_QUERY, search.toJson() + " was refused: " + reply);
    }
    if (check && reply.isOk()) {
      Collection<Served> hits = reads.check(target.hits(reply), began).values();
      window.count(Measurement.CHECKED_QUERIES, 1);
      window.count(Measurement.CHECKED_HITS, hits.size());
      JsonNode page = reply.json();
      if (page.has("took_ms")) {
        long inGateway = (long) (page.path("took_ms").asDouble() * 1e6);
        window.time(Measurement.QUERY_IN_GATEWAY, due, inGateway);
      }
      if (search.counts()) {
        checkCounts(search, page, hits.size());
      }
      for (Served hit : hits) {
        findings.require(
            Check.HITS_MATCH_THEIR_QUERY,
            passesFilters(hit, search),
            () -> hit + " is no answer to " + search.toJson());
      }
    }
  }

  /** Every match has a duration, so that facet's ranges add up to the count. */
  private void checkCounts(Search search, JsonNode page, int hits) {
    long total = page.path("total").asLong(-1);
    JsonNode ranges = page.at("/facets/catalog.duration/buckets");
    long inRanges = ranges.valueStream().mapToLong(range -> range.path("count").asLong()).sum();
    findings.require(
        Check.HITS_MATCH_THEIR_QUERY,
        total == inRanges && hits == Math.min(total, Search.PAGE),
        () ->
            "%s has %d hits, a total of %d and the ranges %s"
                .formatted(search.toJson(), hits, total, ranges));
  }

  private boolean passesFilters(Served hit, Search search) {
    if (!search.fetches()) {
      return search.admits(plan.catalogue().listing(requireNonNull(Items.number(hit.id()))));
    }
    Target.Shown catalog = hit.groups().get(Group.CATALOG);
    JsonNode fields = catalog == null ? null : catalog.fields();
    return fields != null
        && fields.path("category").asString("").equals(search.category())
        && (search.longestSeconds() == null
            || fields.path("duration").asLong(Long.MAX_VALUE) <= search.longestSeconds());
  }

  /** Reads the hottest items from one node after another, where a step back is likeliest. */
  void watchHotItems(LongSupplier position) {
    ChangeStream stream = new ChangeStream(plan.seed(), plan.items(), phase.mix());
    for (int turn = 0; !window.isClosed(); turn++) {
      long number = position.getAsLong();
      List<Integer> hot =
          IntStream.range(0, HOT_ITEMS).mapToObj(rank -> stream.hotItem(number, rank)).toList();
      long began = System.nanoTime();
      Http.Reply reply = target.search(turn % target.http().nodes(), hot, HOT_GROUPS);
      if (reply.isOk()) {
        reads.check(target.hits(reply), began);
      }
      if (turn % HOT_READS_IN_A_ROW == 0) {
        Tasks.sleep(HOT_READ_PAUSE.multipliedBy(plan.parts()));
      }
    }
  }
}

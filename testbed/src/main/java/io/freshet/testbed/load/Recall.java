package io.freshet.testbed.load;

import com.google.common.collect.Comparators;
import io.freshet.cli.CommandException;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.QueryStream;
import io.freshet.testbed.workload.Search;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.VectorUtil;
import tools.jackson.databind.node.ObjectNode;

/**
 * What some vector searches found, beside their true neighbours, once writes have stopped. Each
 * part works out the nearest of its own items from the seed and its ledger, so the truth is whole
 * only when all parts are added up.
 */
public record Recall(List<Sample> samples) {
  public static final int DEPTH = 20;

  private static final int TRIES = 20;

  /** An item, and how near it is to a search's vector. */
  public record Neighbour(String id, float cosine) {}

  /** One search's hits, and the nearest items that pass its filters. */
  public record Sample(List<String> hits, List<Neighbour> nearest) {}

  private record Candidate(int search, Neighbour neighbour) {}

  /**
   * @param end the first item that was never written
   */
  static Recall measure(Plan plan, Ledger ledger, int end, Http http, int count) {
    QueryStream stream = new QueryStream(plan.seed());
    // Negative numbers, which no viewer has asked.
    List<Search> searches =
        LongStream.iterate(-1, number -> number - 1)
            .mapToObj(stream::at)
            .filter(search -> search.vector() != null)
            .limit(count)
            .toList();
    Map<String, List<Integer>> byCategory =
        IntStream.range(0, count)
            .boxed()
            .collect(Collectors.groupingBy(search -> searches.get(search).category()));
    Catalogue catalogue = plan.catalogue();
    Map<Integer, List<Neighbour>> nearest =
        Arrays.stream(plan.owned(0, end).toArray())
            .parallel()
            .filter(item ->
                ledger.isServed(item) && ledger.version(item, Group.EMBEDDING) != Ledger.NONE)
            .boxed()
            .<Candidate>mapMulti((item, candidates) -> {
              Catalogue.Listing listing = catalogue.listing(item);
              float[] vector = catalogue.embedding(item, ledger.version(item, Group.EMBEDDING));
              for (int number : byCategory.getOrDefault(listing.category(), List.of())) {
                Search search = searches.get(number);
                if (search.admits(listing)) {
                  float cosine = VectorUtil.cosine(vector, Objects.requireNonNull(search.vector()));
                  candidates.accept(new Candidate(number, new Neighbour(Items.id(item), cosine)));
                }
              }
            })
            .collect(
                Collectors.groupingBy(
                    Candidate::search, Collectors.mapping(Candidate::neighbour, toNearest())));
    List<Sample> samples = new ArrayList<>();
    for (int search = 0; search < count; search++) {
      samples.add(
          new Sample(ask(http, searches.get(search)), nearest.getOrDefault(search, List.of())));
    }
    return new Recall(samples);
  }

  private static List<String> ask(Http http, Search search) {
    ObjectNode body = search.toJson().put("limit", DEPTH);
    body.putArray("fields");
    for (int tries = 1; ; tries++) {
      Http.Reply reply = http.post(Http.ANY, FreshetTarget.SEARCH, body);
      if (reply.isOk()) {
        return reply
            .json()
            .path("hits")
            .valueStream()
            .map(hit -> hit.path("id").asString())
            .toList();
      }
      if (tries == TRIES || !reply.isPassingFailure()) {
        throw new CommandException("a search for the recall failed: " + reply);
      }
      Tasks.sleep(Duration.ofMillis(250));
    }
  }

  private static Collector<Neighbour, ?, List<Neighbour>> toNearest() {
    return Comparators.greatest(DEPTH, Comparator.comparingDouble(Neighbour::cosine));
  }

  /** With another part's neighbours. The hits stay this one's. */
  public Recall plus(Recall other) {
    List<Sample> joined = new ArrayList<>();
    for (int search = 0; search < samples.size(); search++) {
      Sample own = samples.get(search);
      Stream<Neighbour> both =
          Stream.concat(own.nearest().stream(), other.samples.get(search).nearest().stream());
      joined.add(new Sample(own.hits(), both.collect(toNearest())));
    }
    return new Recall(joined);
  }

  /** The share of the true neighbours that were among the hits. */
  public double share() {
    double found = 0;
    long wanted = 0;
    for (Sample sample : samples) {
      found +=
          (double) sample.nearest().stream().filter(it -> sample.hits().contains(it.id())).count();
      wanted += sample.nearest().size();
    }
    return found / wanted;
  }
}

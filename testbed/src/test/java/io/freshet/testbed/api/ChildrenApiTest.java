package io.freshet.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Children as clients write them and searches find them. */
@Timeout(300)
class ChildrenApiTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog: {fields: {title: text}}
        offers: {many: true, fields: {country: keyword, price: long, pitch: text}}
        blocks: {many: true, fields: {world: boolean}, hide_when: {world: true}}
      """;

  private record Offer(String country, Long price) {
    boolean costs(long least, long most) {
      return price != null && price >= least && price <= most;
    }
  }

  private static final Map<String, List<Offer>> OFFERS = new TreeMap<>();
  private static LocalCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = LocalCluster.builder(dir).nodes(1).yaml(YAML).jvmOptions("-Xmx1g").start();
    node = new Caller(cluster.url(0));
    Random random = new Random(1);
    for (int version = 1; version <= 2; version++) {
      List<String> lines = new ArrayList<>();
      for (int item = 0; item < 90; item++) {
        List<Offer> offers = new ArrayList<>();
        List<String> children = new ArrayList<>();
        for (int left = random.nextInt(5); left > 0; left--) {
          Offer offer =
              new Offer(
                  "c" + random.nextInt(4),
                  random.nextInt(6) == 0 ? null : random.nextLong(-50, 150));
          offers.add(offer);
          children.add(
              "'%d':{'country':'%s','price':%s}".formatted(left, offer.country(), offer.price()));
        }
        OFFERS.put("i" + item, offers);
        lines.add(owner("i" + item, "listed"));
        lines.add(
            children(
                "i" + item, "offers", version, String.join(",", children) + "},'complete':true"));
      }
      assertThat(node.write(lines.toArray(String[]::new)).status()).isEqualTo(200);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String owner(String id, String title) {
    return Caller.put(id, "catalog", 1, "{\"title\":\"" + title + "\"}");
  }

  /** The text ends the object of children. */
  private static String children(String id, String group, long version, String text) {
    return "{'id':'%s','group':'%s','version':%d,'children':{%s}"
        .formatted(id, group, version, text)
        .replace('\'', '"');
  }

  private static String fence() {
    return node.get("/v1/fence").json().path("fence").asString();
  }

  private static Caller.Answer search(String members) {
    String body = "{'limit':100,'wait_for':'" + fence() + "'," + members + "}";
    return node.send("POST", "/v1/search", body.replace('\'', '"'));
  }

  private static List<String> hits(String members) {
    Caller.Answer answer = search(members);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer.json().path("hits").valueStream().map(hit -> hit.path("id").asString()).toList();
  }

  private static void expect(String filter, Predicate<List<Offer>> passes) {
    List<String> wanted =
        OFFERS.keySet().stream().filter(id -> passes.test(OFFERS.get(id))).toList();
    // A filter that is used again is answered from bits.
    for (int use = 0; use < 5; use++) {
      assertThat(hits("'q':'listed','filter':" + filter))
          .as(filter)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(wanted);
    }
  }

  private static Predicate<List<Offer>> any(Predicate<Offer> passes) {
    return offers -> offers.stream().anyMatch(passes);
  }

  @Test
  void conditionOnAListHoldsIfAnyValuePasses() {
    expect("{'offers.price':{'gte':100}}", any(offer -> offer.costs(100, 999)));
    expect("{'offers.price':{'lt':0}}", any(offer -> offer.costs(-999, -1)));
    expect("{'offers.price':{'gte':-10,'lte':30}}", any(offer -> offer.costs(-10, 30)));
    expect("{'offers.price':{'exists':false}}", any(offer -> offer.price() != null).negate());
    expect(
        "{'offers.price':" + IntStream.range(40, 60).boxed().toList() + "}",
        any(offer -> offer.costs(40, 59)));
    expect(
        "{'offers.country':'c1','offers.price':{'lte':20}}",
        any(offer -> offer.country().equals("c1")).and(any(offer -> offer.costs(-999, 20))));
  }

  @Test
  void someAsksOneChildToPassAll() {
    String cheap = "{'some':{'offers.country':'c1','offers.price':{'lte':20}}}";
    Predicate<List<Offer>> isCheap =
        any(offer -> offer.country().equals("c1") && offer.costs(-999, 20));
    expect(cheap, isCheap);
    expect("{'not':" + cheap + "}", isCheap.negate());
    expect(
        "{'some':{'offers.country':{'not':'c1'},'offers.price':{'exists':false}}}",
        any(offer -> !offer.country().equals("c1") && offer.price() == null));
    assertThat(search("'filter':{'some':{'offers.country':'c1','blocks.world':true}}").body())
        .contains("one group that holds children");
  }

  @Test
  void listSortsByItsFirstValueInEitherDirectionAndCountsOnceInARange() {
    for (int sign : List.of(1, -1)) {
      String sort = sign > 0 ? "asc" : "desc";
      assertThat(hits("'q':'listed','sort':['offers.price:" + sort + "']"))
          .hasSize(OFFERS.size())
          .isSortedAccordingTo(
              Comparator.comparingLong(id ->
                  OFFERS.get(id).stream()
                      .filter(offer -> offer.price() != null)
                      .mapToLong(offer -> sign * offer.price())
                      .min()
                      .orElse(Long.MAX_VALUE)));
    }
    JsonNode facets =
        search("'q':'listed','facets':{'offers.price':{'edges':[50]}}").json().path("facets");
    assertThat(facets.findValues("count").stream().map(JsonNode::asLong))
        .containsExactly(
            OFFERS.values().stream().filter(any(offer -> offer.costs(-999, 49))).count(),
            OFFERS.values().stream().filter(any(offer -> offer.costs(50, 999))).count());
  }

  @Test
  void phraseSpansNoTwoChildrenAndChosenFieldsKeepTheirPlaces() {
    node.write(
        owner("p", "pitched"),
        children(
            "p",
            "offers",
            1,
            "'1':{'pitch':'warm rye'},'2':{'price':7},'3':{'pitch':'bread daily'}}"));

    assertThat(hits("'q':'rye bread'")).containsExactly("p");
    assertThat(node.send("POST", "/v1/search", "{\"q\":\"\\\"rye bread\\\"\"}").json().path("hits"))
        .isEmpty();
    assertThat(
            search("'q':'pitched','fields':['offers.pitch']")
                .json()
                .at("/hits/0/groups/offers/fields"))
        .hasToString("{\"pitch\":[\"warm rye\",null,\"bread daily\"]}");
  }

  @Test
  void childHidesItsItemUntilItIsRemovedAndExplainSaysWhich() {
    node.write(
        owner("h", "blocked"),
        children("h", "blocks", 1, "'DE':{'world':false},'all':{'world':true}}"));
    assertThat(node.get("/v1/items/h?wait_for=" + fence()).status()).isEqualTo(404);
    assertThat(node.command("explain", "h").out()).contains("hide_when of blocks", "all");

    node.write(children("h", "blocks", 2, "'all':null}"));
    assertThat(node.get("/v1/items/h?wait_for=" + fence()).status()).isEqualTo(200);
    assertThat(
            node.get("/v1/explain/h").json().at("/groups/blocks/children/all/removed").asBoolean())
        .isTrue();
  }

  @Test
  void itemTakesTenThousandChildren() {
    String all =
        IntStream.range(0, 10_000)
            .mapToObj(n ->
                "'%1$d':{'country':'far%1$d','price':%1$d,'pitch':'line%1$d of many'}"
                    .formatted(1000 + n))
            .collect(Collectors.joining(","));
    assertThat(node.write(owner("big", "large"), children("big", "offers", 1, all + "}")).status())
        .isEqualTo(200);
    node.write(
        children("big", "offers", 2, "'10999':null,'5000':{'country':'far5000','price':1}}"));

    assertThat(hits("'q':'line10998'")).containsExactly("big");
    assertThat(hits("'q':'line10999'")).isEmpty();
    assertThat(hits("'filter':{'some':{'offers.country':'far5000','offers.price':1}}"))
        .containsExactly("big");
    assertThat(node.get("/v1/items/big").json().at("/groups/offers/fields/price")).hasSize(9999);
    assertThat(node.command("audit").exitCode()).isZero();
  }
}

package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded lines of every kind that HTTP takes, with a value of every type. Any thread may draw. */
final class EveryKindOfWrite {
  static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields:
            title: text
            description: {type: text, analyzer: english}
            creator_id: keyword
            tags: keyword
            published_at: timestamp
            paid: boolean
            extra: json
        moderation:
          fields: {state: keyword}
          hide_when: {state: [taken_down]}
        quality:
          fields: {score: double}
        engagement:
          versions: staging
          fields: {views: long, likes: long}
        embedding:
          fields: {vector: {type: vector, dimensions: 16}}
        tokens:
          derive: {from: [catalog.title], builtin: tokens}
          fields: {tokens: keyword}
        creator:
          link: catalog.creator_id
          fields: {name: text, banned: boolean}
          hide_when: {banned: true}
      """;
  static final int ITEMS = 400;
  static final int CREATORS = 30;
  static final List<String> WORDS =
      List.of("rye barley oven crust yeast flour salt water starter loaf хлеб ψωμί".split(" "));

  private final Random random = new Random(1);
  private long version;

  synchronized List<String> live(int count) {
    return Stream.generate(this::line).limit(count).toList();
  }

  synchronized List<String> bulk(int count) {
    return Stream.generate(
            () -> put(item(), "quality", ++version, "{'score':" + random.nextDouble() + "}"))
        .limit(count)
        .toList();
  }

  /** Where a line is to be sent: scores come in bulk, and all else live. */
  static String targetOf(String line) {
    return line.contains("'score'") ? "/v1/changes?bulk=nightly" : "/v1/changes";
  }

  private String line() {
    String id = item();
    version++;
    String counted = "{'id':'" + id + "','group':'engagement','writer':'w','seq':" + version;
    return switch (random.nextInt(20)) {
      case 0 -> "{'id':'%s','delete':true,'version':%d}".formatted(id, version);
      case 1, 2, 3 -> "{'create':true," + put(id, "catalog", version, catalog()).substring(1);
      case 4 -> "{'id':'%s','group':'quality','announce':%d}".formatted(id, version);
      case 5, 6 ->
          put(id, "moderation", version, rarely() ? "{'state':'taken_down'}" : "{'state':'ok'}");
      case 7, 8, 9 -> counted + ",'add':{'views':" + random.nextInt(1000) + "}}";
      case 10 -> counted + ",'patch':{'likes':" + random.nextLong() + "}}";
      case 11, 12 ->
          put(
              id,
              "embedding",
              version,
              "{'vector':" + Stream.generate(random::nextFloat).limit(16).toList() + "}");
      case 13 ->
          put(
              creator(),
              "creator",
              version,
              "{'name':'%s','banned':%b}".formatted(words(1), rarely()));
      default -> put(id, "catalog", version, catalog());
    };
  }

  private String catalog() {
    return ("{'title':'%s','description':'%s','creator_id':'%s','tags':['%s','%s'],"
            + "'published_at':%d,'paid':%b,'extra':{'parts':[%d,null]}}")
        .formatted(
            words(2),
            (words(1) + " ").repeat(rarely() ? 300 : 8),
            creator(),
            words(1),
            words(1),
            random.nextLong(1L << 41),
            rarely(),
            version);
  }

  private String item() {
    return "v" + random.nextInt(ITEMS);
  }

  private String creator() {
    return "c" + random.nextInt(CREATORS);
  }

  private boolean rarely() {
    return random.nextInt(8) == 0;
  }

  private String words(int count) {
    return random
        .ints(count, 0, WORDS.size())
        .mapToObj(WORDS::get)
        .collect(Collectors.joining(" "));
  }
}

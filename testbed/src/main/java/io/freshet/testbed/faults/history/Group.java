package io.freshet.testbed.faults.history;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The groups of the test data. A value is a function of its item and version, so a stale value
 * under a new version gives itself away.
 */
public enum Group {
  CATALOG,
  /** Looked up, and can hide the item. */
  MODERATION,
  /** Looked up, and shows as pending. */
  LABEL,
  /** Only ever raised by 1, so its count equals its version. */
  COUNTER,
  /** Takes {@code expect} and as-of rows. Each write has a value of its own. */
  REGISTER,
  CREATOR,
  /** The input of the two derived groups. */
  STORY,
  TOKENS,
  EMBEDDING,
  /** A row in PostgreSQL. Its rank stands for its version, which the connector makes up. */
  TABLE,
  /** Events in Kafka. */
  TOPIC;

  /** The last version of a {@link #TABLE} group whose row was deleted. */
  public static final long EMPTIED = 1_000_000;

  private static final int DIMENSIONS = 8;

  /** So many versions in a row have the same word in the title. */
  static final int VERSIONS_OF_A_WORD = 4;

  public static String configuration(String lookupUrl) {
    return """
    owner: catalog
    groups:
      catalog:
        fields: {title: text, pool: keyword, rank: long, origin: keyword, creator: keyword}
        lookup: {url: "URL/owner", batch_size: 100, audit_per_second: 0}
      moderation:
        fields: {rank: long, state: keyword}
        hide_when: {state: [hidden]}
        lookup:
          url: "URL/replica/moderation"
          primary_url: "URL/primary/moderation"
          batch_size: 100
          primary_per_second: 500
      label:
        fields: {rank: long}
        lookup:
          url: "URL/replica/label"
          primary_url: "URL/primary/label"
          batch_size: 100
          primary_per_second: 500
      counter:
        versions: staging
        fields: {rank: long}
      register:
        versions: staging
        fields: {value: long}
      creator:
        link: catalog.creator
        fields: {rank: long, state: keyword, name: text}
        hide_when: {state: [hidden]}
      story:
        fields: {rank: long, plot: text}
      tokens:
        derive: {from: [story.plot], builtin: tokens}
        fields: {words: keyword}
      embedding:
        derive: {from: [story.plot], url: "URL/embed"}
        fields: {vector: {type: vector, dimensions: 8}}
      table:
        fields: {rank: long, body: {type: text, index: false}}
      topic:
        fields: {rank: long}
      note:
        fields: {rank: long, body: {type: text, index: false}}
      ruling:
        fields: {rank: long, state: keyword}
        hide_when: {state: [hidden]}
    """
        .replace("URL", lookupUrl);
  }

  public static String withoutOwnersLookup(String configuration) {
    return configuration.replaceFirst(" +lookup: \\{url: \"[^\"]*/owner\".*\n", "");
  }

  /** Whether this version of a moderation or a creator is a takedown or a ban. */
  public static boolean hides(long version) {
    return version % 4 == 0;
  }

  static String word(long version) {
    return "word" + version / VERSIONS_OF_A_WORD;
  }

  public static Group named(String key) {
    return valueOf(key.toUpperCase(Locale.ROOT));
  }

  static String plot(Item item, long version) {
    return word(version) + " v" + version + " n" + item.number();
  }

  /** Its numbers are exact as floats and in print. */
  public static double[] embed(String plot) {
    SplittableRandom random = new SplittableRandom(plot.hashCode());
    return random.ints(DIMENSIONS, -16, 16).mapToDouble(step -> (2 * step + 1) / 32.0).toArray();
  }

  /** A few are so long that PostgreSQL stores them apart from their rows. */
  public static String body(Item item) {
    return (item + " ").repeat(item.pool() == Item.Pool.STITCHED && item.number() < 2 ? 120 : 1);
  }

  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean isDerived() {
    return this == TOKENS || this == EMBEDDING;
  }

  public boolean canHide() {
    return this == MODERATION || this == CREATOR;
  }

  boolean isLookedUp() {
    return this == MODERATION || this == LABEL;
  }

  /**
   * The value at a version, for any group but the register.
   *
   * @param item for a linked group, the creator
   */
  public ObjectNode fields(Item item, long version, boolean bulk) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    if (this == TABLE && version == EMPTIED) {
      return fields;
    }
    if (!isDerived()) {
      fields.put("rank", Math.toIntExact(version));
    }
    if (canHide()) {
      fields.put("state", hides(version) ? "hidden" : "ok");
    }
    switch (this) {
      case CREATOR -> fields.put("name", "name " + version + " of " + item);
      case CATALOG -> {
        fields.put("title", word(version) + " in a title that is long enough to be stored apart");
        fields.put("pool", item.poolName()).put("origin", bulk ? "bulk" : "stream");
        Item creator = item.creator(version);
        if (creator != null) {
          fields.put("creator", creator.toString());
        }
      }
      case STORY -> fields.put("plot", plot(item, version));
      case TOKENS ->
          Splitter.on(' ').split(plot(item, version)).forEach(fields.putArray("words")::add);
      case EMBEDDING ->
          Arrays.stream(embed(plot(item, version))).forEach(fields.putArray("vector")::add);
      case TABLE -> fields.put("body", body(item));
      case MODERATION, LABEL, COUNTER, REGISTER, TOPIC -> {}
    }
    return fields;
  }
}

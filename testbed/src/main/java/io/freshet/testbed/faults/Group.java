package io.freshet.testbed.faults;

import java.util.Locale;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The groups of the test data. A value is a function of its item and version, so a stale value
 * under a new version gives itself away.
 */
enum Group {
  CATALOG,
  /** Looked up, and can hide the item. */
  MODERATION,
  /** Looked up, and shows as pending. */
  LABEL,
  /** Only ever raised by 1, so its count equals its version. */
  COUNTER,
  /** Takes {@code expect} and as-of rows. Each write has a value of its own. */
  REGISTER,
  CREATOR;

  /** So many versions in a row have the same word in the title. */
  static final int VERSIONS_OF_A_WORD = 4;

  static String configuration(String lookupUrl) {
    return """
    owner: catalog
    groups:
      catalog:
        fields: {title: text, pool: keyword, rank: long, origin: keyword, creator: keyword}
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
    """
        .replace("URL", lookupUrl);
  }

  /** Whether this version of a moderation or a creator is a takedown or a ban. */
  static boolean hides(long version) {
    return version % 4 == 0;
  }

  static String word(long version) {
    return "word" + version / VERSIONS_OF_A_WORD;
  }

  String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean isLookedUp() {
    return this == MODERATION || this == LABEL;
  }

  /**
   * The value at a version, for any group but the register.
   *
   * @param item for a linked group, the creator
   */
  ObjectNode fields(Item item, long version, boolean bulk) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("rank", Math.toIntExact(version));
    if (this == MODERATION || this == CREATOR) {
      fields.put("state", hides(version) ? "hidden" : "ok");
    }
    if (this == CREATOR) {
      fields.put("name", "name " + version + " of " + item);
    }
    if (this == CATALOG) {
      fields.put("title", word(version) + " in a title that is long enough to be stored apart");
      fields.put("pool", item.poolName()).put("origin", bulk ? "bulk" : "stream");
      Item creator = item.creator(version);
      if (creator != null) {
        fields.put("creator", creator.toString());
      }
    }
    return fields;
  }
}

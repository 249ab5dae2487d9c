package io.freshet.assembly.orders;

import io.freshet.model.config.Configuration;
import java.util.List;

/**
 * A way to hide an item. Each configuration has the owner {@code catalog}, the plain group {@code
 * note}, and the group {@code subject}, whose first field decides whether the item is served. The
 * field {@code by} of every group names the line that wrote it.
 */
enum Way {
  HIDE_WHEN("{%s fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}", ""),
  SERVE("{%s fields: {ends: timestamp, by: keyword}}", "serve: {until: subject.ends}"),
  /** One group that has both a takedown and a time. Only the time ever hides. */
  SERVE_BESIDE_HIDE_WHEN(
      "{%s fields: {ends: timestamp, by: keyword}, hide_when: {by: [nobody]}}",
      "serve: {until: subject.ends}"),
  REQUIRED("{%s required: true, fields: {state: keyword, by: keyword}}", ""),
  CHILDREN("{many: true, fields: {state: keyword, by: keyword}, hide_when: {state: [down]}}", ""),
  ONE_HOP("{%s fields: {channel: keyword, by: keyword}}", Way.CHANNEL),
  TWO_HOPS("{%s fields: {channel: keyword, by: keyword}}", Way.CHANNEL + Way.NETWORK),
  PARENTS_TIME(
      "{%s fields: {channel: keyword, by: keyword}}",
      """
        channel: {link: subject.channel, fields: {ends: timestamp, by: keyword}}
      serve: {until: channel.ends}
      """),
  CHILDS_LINK("{many: true, fields: {channel: keyword, by: keyword}}", Way.CHANNEL);

  static final int CATALOG = 0;
  static final int NOTE = 1;
  static final int SUBJECT = 2;
  static final int FIRST_HOP = 3;
  static final int SECOND_HOP = 4;

  private static final String CHANNEL =
      """
        channel:
          link: subject.channel
          fields: {state: keyword, by: keyword, network: keyword}
          hide_when: {state: [down]}
      """;
  private static final String NETWORK =
      """
        network:
          link: channel.network
          fields: {state: keyword, by: keyword}
          hide_when: {state: [down]}
      """;

  private final String yaml;

  Way(String subject, String rest) {
    this.yaml =
        """
        owner: catalog
        groups:
          catalog: {%s fields: {title: keyword, by: keyword}}
          note: {%s fields: {text: keyword, by: keyword}}
        """
            + "  subject: "
            + subject
            + "\n"
            + rest;
  }

  Configuration configuration(boolean hasLookups) {
    return Configuration.parse(yaml.replace("%s", hasLookups ? "lookup: {url: x}," : ""));
  }

  boolean hasOwnTime() {
    return this == SERVE || this == SERVE_BESIDE_HIDE_WHEN;
  }

  boolean hasChildren() {
    return this == CHILDREN || this == CHILDS_LINK;
  }

  boolean hasLink() {
    return List.of(ONE_HOP, TWO_HOPS, PARENTS_TIME, CHILDS_LINK).contains(this);
  }
}

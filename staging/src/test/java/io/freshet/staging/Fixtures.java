package io.freshet.staging;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;

/** A small configuration, and short ways to write changes to it. */
public final class Fixtures {
  public static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog:
              fields: {title: text, description: text}
            moderation:
              fields: {state: keyword}
              hide_when: {state: [taken_down]}
            engagement:
              versions: staging
              fields: {views: long, note: text}
            tokens:
              derive: {from: [catalog.title], url: "http://127.0.0.1:9/tokens"}
              fields: {tokens: keyword}
          """);
  public static final int CATALOG = 0;
  public static final int MODERATION = 1;
  public static final int ENGAGEMENT = 2;
  public static final int TOKENS = 3;
  public static final ItemId A = ItemId.of("a");

  private Fixtures() {}

  public static Change put(int group, long version, Object... values) {
    return new Change.Put(A, group, Version.of(version), Fields.of(values));
  }

  public static Change.WriterSeq once(long seq) {
    return new Change.WriterSeq("w", seq);
  }
}

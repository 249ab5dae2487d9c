package io.freshet.server.security;

import io.freshet.model.json.Json;
import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The keys that a node last read, in its data folder, so that a restart brings no revoked one back.
 */
final class SavedKeys {
  private static final Logger LOG = LoggerFactory.getLogger(SavedKeys.class);
  private static final String FILE = "api-keys-v1.json";

  /**
   * @param firstAdminDigest tells which credentials the node had
   */
  private record Content(String firstAdminDigest, Map<String, Grant> byDigest) {}

  private final Disk disk;
  private final Executor worker;
  private final String firstAdminDigest;
  private volatile @Nullable Map<String, Grant> saved;

  SavedKeys(Environment environment, String firstAdminDigest) {
    this.disk = environment.disk();
    this.worker = environment.workers().serial("api-keys");
    this.firstAdminDigest = firstAdminDigest;
  }

  /**
   * The keys by digest, or none for a new folder. Whoever changes a node's credentials gets only
   * their first admin key, which is the way back in when every key is lost. It blocks.
   */
  Map<String, Grant> read(Grant firstAdmin) {
    byte[] json = disk.read(FILE);
    if (json == null) {
      return Map.of();
    }
    try {
      Content content = Json.MAPPER.readValue(json, Content.class);
      return firstAdminDigest.equals(content.firstAdminDigest())
          ? content.byDigest()
          : Map.of(firstAdminDigest, firstAdmin);
    } catch (JacksonException e) {
      LOG.warn("{} is damaged, so no key works until the control group has been reached", FILE);
      return Map.of();
    }
  }

  /** In the background, if they have changed. After a failure, the next call tries again. */
  void save(Map<String, Grant> byDigest) {
    if (!byDigest.equals(saved)) {
      saved = byDigest;
      worker.execute(() -> {
        try {
          disk.replace(
              FILE, Json.MAPPER.writeValueAsBytes(new Content(firstAdminDigest, byDigest)));
        } catch (UncheckedIOException e) {
          saved = null;
          LOG.warn("Cannot save the API keys: {}", e.getMessage());
        }
      });
    }
  }
}

package io.freshet.server.routes;

import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.security.Grant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The collections that this node serves now, by name. Any thread may call. */
public final class Backends {
  private final Backend first;
  private final Map<String, Backend> byName = new ConcurrentSkipListMap<>();
  private final List<Consumer<Backend>> dropWatchers = new CopyOnWriteArrayList<>();

  /**
   * @param first that of {@code default}
   */
  public Backends(Backend first) {
    this.first = first;
    add(first);
  }

  public void add(Backend backend) {
    byName.put(backend.collection().name(), backend);
  }

  public void drop(Backend backend) {
    byName.remove(backend.collection().name());
    dropWatchers.forEach(watcher -> watcher.accept(backend));
  }

  void watchDrops(Consumer<Backend> watcher) {
    dropWatchers.add(watcher);
  }

  /**
   * That of {@code default}, which also serves what concerns the whole cluster. It checks no key.
   */
  public Backend first() {
    return first;
  }

  /** All of them, in the order of their names. It checks no key. */
  public List<Backend> all() {
    return List.copyOf(byName.values());
  }

  /** It checks no key. */
  public @Nullable Backend find(String name) {
    return byName.get(name);
  }

  /**
   * The collection that a caller names.
   *
   * @throws Refusal if there is none, or the caller's key does not reach it. Only an admin is told
   *     which of the two it is
   */
  public Backend named(String name, Grant grant) {
    Backend backend = byName.get(name);
    if (backend != null && backend.isReachedBy(grant)) {
      return backend;
    }
    if (!grant.isAdmin()) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "the key %s does not reach a collection %s"
              .formatted(Names.quote(grant.name()), Names.quote(name)));
    }
    if (first.view().map() == null) {
      throw new UnavailableException("this node has not joined its cluster yet");
    }
    throw new Refusal(ErrorCode.NOT_FOUND, Names.unknown("collection", name, byName.keySet()));
  }

  /** The names of the collections that a key reaches, in order. */
  public List<String> names(Grant grant) {
    return byName.values().stream()
        .filter(backend -> backend.isReachedBy(grant))
        .map(backend -> backend.collection().name())
        .toList();
  }
}

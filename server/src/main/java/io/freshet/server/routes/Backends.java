package io.freshet.server.routes;

import io.freshet.control.CollectionId;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.security.Grant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The collections that this node serves now, by name. Any thread may call. */
public final class Backends {
  private final Backend first;
  private final Map<String, Backend> byName = new ConcurrentSkipListMap<>();
  private final Map<CollectionId, Long> addedAtNanos = new ConcurrentHashMap<>();
  private final List<Consumer<Backend>> dropWatchers = new CopyOnWriteArrayList<>();

  /**
   * @param first that of {@code default}
   */
  public Backends(Backend first) {
    this.first = first;
    add(first);
  }

  public void add(Backend backend) {
    addedAtNanos.put(backend.collection(), System.nanoTime());
    byName.put(backend.collection().name(), backend);
  }

  public void drop(Backend backend) {
    byName.remove(backend.collection().name());
    addedAtNanos.remove(backend.collection());
    dropWatchers.forEach(watcher -> watcher.accept(backend));
  }

  /** Whether this node served the collection at that moment already. */
  boolean wasServedAt(Backend backend, long nanos) {
    Long added = addedAtNanos.get(backend.collection());
    return added != null && added - nanos < 0;
  }

  /**
   * Completes if no collection has this name. A node that was cut off may lack one, so it first
   * brings its map up to date, and asks for the request again if that brings the collection.
   */
  public CompletableFuture<Void> requireAbsent(String name) {
    return first
        .admin()
        .catchUp()
        .thenRun(() -> {
          if (byName.containsKey(name)) {
            throw new UnavailableException(
                "this node has only just heard of the collection "
                    + name
                    + "; send the request again");
          }
        });
  }

  public void watchDrops(Consumer<Backend> watcher) {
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
    throw refusal(name, grant);
  }

  /** What a caller is told of a collection that does not exist, or that its key does not reach. */
  public Refusal refusal(String name, Grant grant) {
    if (first.view().map() == null) {
      return new Refusal(ErrorCode.UNAVAILABLE, "this node has not joined its cluster yet");
    }
    return grant.isAdmin()
        ? new Refusal(
            ErrorCode.UNKNOWN_COLLECTION, Names.unknown("collection", name, byName.keySet()))
        : new Refusal(
            ErrorCode.FORBIDDEN,
            "the key %s does not reach a collection %s"
                .formatted(Names.quote(grant.name()), Names.quote(name)));
  }

  /** The names of the collections that a key reaches, in order. */
  public List<String> names(Grant grant) {
    return byName.values().stream()
        .filter(backend -> backend.isReachedBy(grant))
        .map(backend -> backend.collection().name())
        .toList();
  }
}

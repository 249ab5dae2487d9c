package io.freshet.control.node;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.CollectionId;
import io.freshet.control.NodeInfo;
import io.freshet.control.layout.Layout;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the layout, as one collection sees it. It stays as it is once that is
 * dropped.
 */
public final class CollectionLayout implements ClusterView {
  private final Loop loop;
  private final CollectionId id;
  private final List<Consumer<ClusterMap>> watchers = new ArrayList<>();
  private final List<Runnable> changeListeners = new ArrayList<>();
  private final List<Runnable> saveListeners = new ArrayList<>();
  private volatile Layout latest = Layout.NONE;
  private volatile ClusterMap map = ClusterMaps.EMPTY;
  private Layout saved;

  CollectionLayout(Loop loop, CollectionId id, Layout wholeSaved) {
    this.loop = loop;
    this.id = id;
    saved = wholeSaved.of(id);
  }

  public CollectionId id() {
    return id;
  }

  /** For any thread. */
  public Layout latest() {
    return latest;
  }

  /** As {@link #latest} in all that concerns this node, once a save has had time to finish. */
  Layout saved() {
    return saved;
  }

  @Nullable Configuration configuration() {
    return map.configuration();
  }

  @Override
  public @Nullable ClusterMap map() {
    ClusterMap present = map;
    return present.shards().isEmpty() ? null : present;
  }

  @Override
  public void watch(Consumer<ClusterMap> listener) {
    // In a task of its own, so that the caller can finish its constructor first.
    loop.execute(() -> {
      watchers.add(listener);
      Optional.ofNullable(map()).ifPresent(listener);
    });
  }

  public void onChange(Runnable listener) {
    changeListeners.add(listener);
  }

  void onSave(Runnable listener) {
    saveListeners.add(listener);
  }

  /** Takes a newer layout, and tells nobody yet. */
  void take(Layout whole, SortedMap<NodeId, NodeInfo> nodes) {
    Layout before = latest;
    latest = whole.of(id);
    map = ClusterMaps.next(map, before, latest, nodes);
  }

  void tellListeners() {
    changeListeners.forEach(Runnable::run);
  }

  void tellWatchers() {
    Optional.ofNullable(map()).ifPresent(next -> watchers.forEach(watcher -> watcher.accept(next)));
  }

  void wasSaved(Layout whole) {
    saved = whole.of(id);
    saveListeners.forEach(Runnable::run);
  }
}

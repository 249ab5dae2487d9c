package io.freshet.control.layout;

import com.google.protobuf.ByteString;
import io.freshet.control.CollectionId;
import io.freshet.control.wire.CollectionDelta;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Policy;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.LateRules;
import io.freshet.model.config.ZonedBounds;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;

/** The deltas that make and drop a collection. */
public final class CollectionChanges {
  private CollectionChanges() {}

  /**
   * @throws InvalidInputException if the cluster cannot take the collection
   */
  public static Delta.Builder create(Layout layout, String name, Configuration first) {
    ByteString configuration = LateRules.notedIn(ZonedBounds.notedIn(first, null)).encode();
    for (CollectionId id : layout.collectionIds()) {
      if (id.name().equals(name)) {
        if (layout.of(id).configuration().equals(configuration)) {
          return layout.change();
        }
        throw new InvalidInputException(
            "the collection "
                + name
                + " was made meanwhile; look at the plan again, then apply again");
      }
    }
    requireRoom(layout, name);

    Delta.Builder own =
        Delta.newBuilder()
            .setPolicy(
                Policy.newBuilder()
                    .setShards(1)
                    .setAutomaticSplits(true)
                    .setSplitsOnlyForSize(true))
            .setConfiguration(configuration)
            .setGaps(Gap.encode(FirstReadGaps.atFounding(first)));
    Delta.Builder delta = layout.change();
    return delta.addCollections(
        CollectionDelta.newBuilder().setNumber(delta.getVersion()).setName(name).setOwn(own));
  }

  /** Refuses unless the cluster could take a new collection of this name. */
  public static void requireRoom(Layout layout, String name) {
    CollectionId.checkName(name);
    if (layout.shards().isEmpty()) {
      throw new UnavailableException("the cluster is still being founded");
    }
    if (layout.level() < Release.LEVEL_07) {
      throw new InvalidInputException(
          "release 0.6.0 knows no collections, so run `freshet upgrade finish` first");
    }
    if (layout.collectionIds().size() >= CollectionId.MOST) {
      throw new InvalidInputException(
          "a cluster may have %d collections, counting default; drop one first"
              .formatted(CollectionId.MOST));
    }
  }

  /** It changes nothing if the collection is gone. */
  public static Delta.Builder drop(Layout layout, CollectionId id) {
    if (id.isDefault()) {
      throw new InvalidInputException("the collection default cannot be dropped");
    }
    return layout.has(id)
        ? layout
            .change()
            .addCollections(CollectionDelta.newBuilder().setNumber(id.number()).setDropped(true))
        : layout.change();
  }
}

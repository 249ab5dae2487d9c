package io.freshet.server.routes;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import org.jspecify.annotations.Nullable;

/** Tokens, fences and cuts as users give and get them: marked with the cluster's epoch. */
public final class Fences {
  private Fences() {}

  public static long epoch(ClusterMap map) {
    Configuration configuration = map.configuration();
    return configuration == null ? 0 : configuration.epoch();
  }

  /** Gives {@link Fence#NONE} for null, and refuses a fence of another epoch. */
  public static Fence read(ClusterMap map, @Nullable String text) {
    return text == null ? Fence.NONE : Fence.parse(text, epoch(map));
  }

  public static String write(ClusterMap map, Fence fence) {
    return fence.toString(epoch(map));
  }
}

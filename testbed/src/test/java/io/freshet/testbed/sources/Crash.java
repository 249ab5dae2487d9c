package io.freshet.testbed.sources;

import com.google.common.reflect.Reflection;
import io.freshet.model.Change;
import io.freshet.runtime.UnavailableException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Cuts a connector off from its stores at one of its writes, as a kill would. Of that write only
 * the changes of some ids land, as if the others' shards had not got theirs.
 */
final class Crash {
  private static final Set<String> WRITES = Set.of("write", "put", "compareAndSet", "delete");

  private final int landingShards;
  private int writesLeft;

  /**
   * @param landingShards a bit for each of 32 shards
   */
  Crash(int atWrite, int landingShards) {
    writesLeft = atWrite;
    this.landingShards = landingShards;
  }

  synchronized boolean hasHappened() {
    return writesLeft == 0;
  }

  <T> T before(Class<T> type, T store) {
    return Reflection.newProxy(type, (_, method, arguments) -> call(store, method, arguments));
  }

  private synchronized Object call(Object store, Method method, Object[] arguments)
      throws Throwable {
    try {
      if (method.getReturnType() != CompletableFuture.class) {
        return method.invoke(store, arguments);
      }
      if (writesLeft > 0) {
        if (!WRITES.contains(method.getName()) || --writesLeft > 0) {
          return method.invoke(store, arguments);
        }
        if (arguments[arguments.length - 1] instanceof List<?> changes) {
          arguments[arguments.length - 1] = changes.stream().filter(this::lands).toList();
        }
        method.invoke(store, arguments);
      }
      return CompletableFuture.failedFuture(new UnavailableException("the node was killed"));
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private boolean lands(Object change) {
    return ((landingShards >> Math.floorMod(((Change) change).id().hashCode(), 32)) & 1) == 1;
  }
}

package io.freshet.server.routes;

import io.freshet.control.Admin;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Nobody sends again what was called invalid, so that answer needs a current map. A node that was
 * frozen or cut off may lack a group, a field or a shard that the request rightly names.
 */
public final class MapProof {
  private final ClusterView view;
  private final Admin admin;
  private final List<Long> judgedBy;

  /** Make it before the request is read. */
  public MapProof(ClusterView view, Admin admin) {
    this.view = view;
    this.admin = admin;
    this.judgedBy = whatJudges(view.map());
  }

  /** The work's result. Its refusal as invalid stands only if the map proves current. */
  public <T> CompletableFuture<T> guard(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.completedFuture(true)
        .thenCompose(_ -> work.get())
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof InvalidInputException refusal
                ? isCurrent()
                    .thenApply(current -> {
                      throw current
                          ? refusal
                          : new UnavailableException(inDoubt(refusal.getMessage()));
                    })
                : CompletableFuture.failedFuture(failure));
  }

  /** Whether the control group confirms what the request was judged by. It never fails. */
  public CompletableFuture<Boolean> isCurrent() {
    return admin
        .catchUp()
        .handle((_, failure) -> failure == null && whatJudges(view.map()).equals(judgedBy));
  }

  /** The reason to give in place of one that lacks this proof. */
  public static String inDoubt(@Nullable String reason) {
    return "this node may have missed a change of the cluster, so send it again. By what it knew: "
        + reason;
  }

  private static List<Long> whatJudges(@Nullable ClusterMap map) {
    return map == null || map.configuration() == null
        ? List.of()
        : List.of(map.configuration().version(), (long) map.shards().size());
  }
}

package io.freshet.server.backup.job;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.json.Json;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Has each file of a job moved by a node of the shard that its rows belong to. */
public final class Movers {
  private static final Duration LONGEST = Duration.ofHours(6);

  /** An errand's buffers take a tenth of this. */
  private static final long HEAP_AN_ERRAND = 384 << 20;

  /** A file that so many tries could not move, each on the shard's next node, ends the job. */
  private static final int FILE_TRIES = 3;

  /** A kind of errand. Its order and its result are records. */
  public record Kind<O, R>(String name, Class<O> order, Class<R> result) {}

  /** Is told how far an errand has come, in a number whose meaning is the kind's own. */
  public interface Reach {
    void accept(long number) throws InterruptedException;
  }

  /** Does errands of one kind. It ends soon after its thread is interrupted. */
  public interface Mover<O, R> {
    R move(O order, Reach reach) throws IOException, InterruptedException;
  }

  private record Receipt(JsonNode result, @Nullable JobFailure failure) {}

  private final Backend backend;
  private final Errands errands;
  private final Map<String, Mover<ByteString, Object>> movers = new ConcurrentHashMap<>();

  public Movers(Backend backend) {
    this.backend = backend;
    errands = new Errands(backend.environment().rpc(), List::of, "backup", LONGEST);
  }

  public <O, R> void serve(Kind<O, R> kind, Mover<O, R> mover) {
    movers.put(
        kind.name(),
        (order, reach) -> mover.move(Stored.decode("an order", order, kind.order()), reach));
  }

  public void start() {
    backend
        .environment()
        .loop()
        .execute(() -> errands.serve((kind, _, order, sender) -> run(kind, order, sender)));
  }

  /** How many of so many errands a node of this one's size should have at once. */
  public static int thatFitTheHeap(int errands) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_AN_ERRAND, 1, errands);
  }

  /** The live staging nodes of the shard that has a hash, its preferred leader first. */
  public List<NodeId> nodesOf(long hash) {
    ClusterMap map = backend.map();
    List<NodeId> alive =
        map.placement(map.sharding().shardOf((int) hash)).staging().stream()
            .filter(map::isAlive)
            .toList();
    return alive.isEmpty() ? List.of(errands.self()) : alive;
  }

  /** Returns once one of the {@link #nodesOf} the hash has done the errand. */
  public <O, R> R send(JobAttempt attempt, long hash, Kind<O, R> kind, O order, Reach reach)
      throws IOException, InterruptedException {
    AtomicInteger tries = new AtomicInteger();
    for (int failures = 1; ; failures++) {
      Receipt receipt =
          attempt.patiently(() -> {
            List<NodeId> nodes = nodesOf(hash);
            NodeId node = nodes.get(tries.getAndIncrement() % nodes.size());
            return errands.send(node, 0, kind.name(), order, reach::accept, Receipt.class);
          });
      JobFailure failure = receipt.failure();
      if (failure == null) {
        return Json.MAPPER.treeToValue(receipt.result(), kind.result());
      }
      if (failure.kind() != JobFailure.Kind.FILE || failures == FILE_TRIES) {
        failure.raise();
      }
    }
  }

  private Receipt run(String kind, ByteString order, Errands.Sender sender)
      throws InterruptedException {
    try {
      Object result = requireNonNull(movers.get(kind)).move(order, number -> tell(sender, number));
      return new Receipt(Json.MAPPER.valueToTree(result), null);
    } catch (UnavailableException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException("the errand was given up");
      }
      return new Receipt(Json.MAPPER.createObjectNode(), JobFailure.of(e));
    }
  }

  private static void tell(Errands.Sender sender, long number) throws InterruptedException {
    try {
      sender.await(number);
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new UnavailableException(Activity.describe(e));
    }
  }
}

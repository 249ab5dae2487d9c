package io.freshet.sources.support;

import com.google.protobuf.ByteString;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.wire.Errand;
import io.freshet.sources.wire.ErrandNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Lets a connector have parts of its reading done on other nodes. It alone keeps the checkpoint, so
 * a part that fails is simply read again, and the cluster map knows nothing of parts.
 *
 * <p>An errand lives only while its sender waits for it. The runner asks every half second, and
 * stops unless it is told to go on. Orders, receipts and notes are records, which travel as JSON.
 */
public final class Errands {
  private static final Duration LONGEST = Duration.ofMinutes(2);
  private static final Duration CHECK_GAP = Duration.ofMillis(500);
  private static final Duration CHECK_PATIENCE = Duration.ofSeconds(2);

  /** A runner that is cut off from its sender has stopped after this. */
  private static final Duration UNTIL_STOPPED = Duration.ofSeconds(3);

  /** An errand's pages and batches take a tenth of this. */
  private static final long HEAP_AN_ERRAND = 512 << 20;

  /** A question to the sender, whose answer only says that the runner may go on. */
  public interface Sender {
    void await(long what) throws Exception;
  }

  /** Does the errands that come to a node. It ends soon after its thread is interrupted. */
  public interface Runner {
    /**
     * @return the receipt
     */
    Object run(String source, long configuration, ByteString order, Sender sender) throws Exception;
  }

  private final Rpc rpc;
  private final Rpc.Method<Errand, ErrandNote> run;
  private final Rpc.Method<ErrandNote, ErrandNote> ask;
  private final Duration longest;
  private final Supplier<List<NodeId>> nodes;
  private final Map<Long, Sender> awaited = new ConcurrentHashMap<>();

  /**
   * @param nodes those that are ready to run sources
   */
  public Errands(Rpc rpc, Supplier<List<NodeId>> nodes) {
    this(rpc, nodes, "sources", LONGEST);
  }

  /**
   * @param owner names the calls, so that another part of a node can have errands of its own
   */
  public Errands(Rpc rpc, Supplier<List<NodeId>> nodes, String owner, Duration longest) {
    run = new Rpc.Method<>(owner + ".errand", Errand.parser(), ErrandNote.parser());
    ask = new Rpc.Method<>(owner + ".errand.ask", ErrandNote.parser(), ErrandNote.parser());
    this.longest = longest;
    this.rpc = rpc;
    this.nodes = nodes;
  }

  public NodeId self() {
    return rpc.self();
  }

  /**
   * Where up to so many errands may run at once, spread evenly. This node has the connector too, so
   * it comes last of each round. The others are taken to be as large as it is.
   */
  public List<NodeId> readers(int most, Set<NodeId> leftOut) {
    List<NodeId> round = new ArrayList<>(nodes.get());
    round.remove(self());
    round.add(self());
    round.removeAll(leftOut);
    Runtime node = Runtime.getRuntime();
    int rounds =
        Math.clamp(
            node.maxMemory() / HEAP_AN_ERRAND, 1, Math.ceilDiv(node.availableProcessors(), 2));
    return Collections.nCopies(rounds, round).stream().flatMap(List::stream).limit(most).toList();
  }

  /**
   * Returns once the other node has done the errand.
   *
   * @throws UnavailableException once the runner, if it still lives, has stopped
   */
  public <R> R send(
      NodeId to, Context context, String source, Object order, Sender sender, Class<R> receipt)
      throws InterruptedException {
    return send(to, context.configuration().version(), source, order, sender, receipt);
  }

  /** The same, under a configuration's version. */
  public <R> R send(
      NodeId to, long configuration, String source, Object order, Sender sender, Class<R> receipt)
      throws InterruptedException {
    long ticket = ThreadLocalRandom.current().nextLong();
    awaited.put(ticket, sender);
    Errand errand =
        Errand.newBuilder()
            .setTicket(ticket)
            .setSource(source)
            .setConfiguration(configuration)
            .setOrder(Stored.encode(order))
            .build();
    CompletableFuture<ErrandNote> call = rpc.call(to, run, errand, longest);
    ErrandNote reply;
    try {
      reply = Task.await(call);
    } catch (UnavailableException e) {
      awaited.remove(ticket);
      Thread.sleep(UNTIL_STOPPED);
      throw e;
    } finally {
      awaited.remove(ticket);
      call.cancel(false);
    }
    if (reply.getContent().isEmpty()) {
      throw new UnavailableException(to + ": " + reply.getFailure());
    }
    return Stored.decode("a receipt", reply.getContent(), receipt);
  }

  /** Call it on the loop. */
  public void serve(Runner runner) {
    rpc.serve(run, (from, errand) -> start(runner, from, errand));
    rpc.serve(ask, (_, question) -> Task.inBackground(() -> answer(question)));
  }

  private ErrandNote answer(ErrandNote question) throws Exception {
    Sender sender = awaited.get(question.getTicket());
    if (sender == null) {
      throw new UnavailableException("the errand was given up");
    }
    if (question.hasWhat()) {
      sender.await(question.getWhat());
    }
    return ErrandNote.getDefaultInstance();
  }

  private CompletableFuture<ErrandNote> start(Runner runner, NodeId from, Errand errand) {
    ErrandNote check = ErrandNote.newBuilder().setTicket(errand.getTicket()).build();
    Sender sender =
        what -> Task.await(rpc.call(from, ask, check.toBuilder().setWhat(what).build(), longest));
    CompletableFuture<ErrandNote> done = new CompletableFuture<>();
    Thread work =
        Thread.ofPlatform()
            .daemon()
            .name("errand-" + errand.getSource())
            .start(() -> done.complete(run(runner, errand, sender)));
    done.whenComplete((_, cancelled) -> {
      if (cancelled != null) {
        work.interrupt();
      }
    });
    Thread.startVirtualThread(() -> {
      try {
        while (!work.join(CHECK_GAP)) {
          Task.await(rpc.call(from, ask, check, CHECK_PATIENCE));
        }
      } catch (UnavailableException | InterruptedException e) {
        work.interrupt();
      }
    });
    return done;
  }

  private static ErrandNote run(Runner runner, Errand errand, Sender sender) {
    ErrandNote.Builder reply = ErrandNote.newBuilder();
    try {
      Object receipt =
          runner.run(errand.getSource(), errand.getConfiguration(), errand.getOrder(), sender);
      return reply.setContent(Stored.encode(receipt)).build();
    } catch (Exception e) {
      return reply.setFailure(Activity.describe(e)).build();
    }
  }
}

package io.freshet.control.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.freshet.consensus.Consensus;
import io.freshet.consensus.Replica;
import io.freshet.control.group.ControlMachine;
import io.freshet.control.layout.Layout;
import io.freshet.control.node.ControlGroups;
import io.freshet.control.node.LocalLayout;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Inheritance;
import io.freshet.control.wire.NodeReport;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.StoreReport;
import io.freshet.control.wire.StoredValue;
import io.freshet.control.wire.SurveyCall;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Shows what this node holds to the node that surveys the cluster or recovers it. */
public final class Holdings {
  static final Rpc.Method<SurveyCall, NodeReport> SURVEY =
      new Rpc.Method<>("recovery.survey", SurveyCall.parser(), NodeReport.parser());

  static final Rpc.Method<Empty, Delta> LAYOUT =
      new Rpc.Method<>("recovery.layout", Empty.parser(), Delta.parser(), /* large= */ true);

  /** Gives the next values whose keys are above one, and none after the last. */
  static final Rpc.Method<StringValue, Inheritance> METADATA =
      new Rpc.Method<>(
          "recovery.metadata", StringValue.parser(), Inheritance.parser(), /* large= */ true);

  private static final int PIECE_BYTES = 512 << 10;

  private final Environment env;
  private final Consensus consensus;
  private final LocalLayout local;
  private final ControlGroups groups;
  private final Promises promises;
  private final Supplier<NodeReport.Builder> basics;
  private final Supplier<CompletableFuture<NodeReport>> collections;

  /**
   * @param basics what the node's other parts add to a report
   * @param collections gives the led shards and the time of the cut, for each collection
   */
  public Holdings(
      Environment env,
      Consensus consensus,
      LocalLayout local,
      ControlGroups groups,
      Promises promises,
      Supplier<NodeReport.Builder> basics,
      Supplier<CompletableFuture<NodeReport>> collections) {
    this.collections = collections;
    this.env = env;
    this.consensus = consensus;
    this.local = local;
    this.groups = groups;
    this.promises = promises;
    this.basics = basics;
    env.rpc().serve(SURVEY, (_, call) -> answer(call));
    env.rpc().serve(LAYOUT, (_, _) -> completedFuture(newestLayout().whole()));
    env.rpc().serve(METADATA, (_, after) -> completedFuture(pieceAfter(after.getValue())));
  }

  private CompletableFuture<NodeReport> answer(SurveyCall call) {
    return (call.hasPromise() ? promises.give(call.getPromise()) : completedFuture(false))
        .thenCompose(hasPromised ->
            collections
                .get()
                .thenApply(held -> report().setHasPromised(hasPromised).mergeFrom(held).build()));
  }

  private NodeReport.Builder report() {
    NodeReport.Builder report =
        basics
            .get()
            .setRecovery(env.rpc().recovery())
            .setVersion(newestLayout().version())
            .setClockMillis(env.loop().wallMillis())
            .setStoreWaits(
                !consensus.awaitedWitnesses().isEmpty()
                    && groups.all().stream().anyMatch(replica -> replica.machine() == null));
    newestStore()
        .ifPresent(replica ->
            report.setStore(
                StoreReport.newBuilder()
                    .setRevision(requireNonNull(replica.machine()).revision())
                    .addAllVoters(Layout.report(replica.members()).getVotersList())));
    return report;
  }

  /** A store without a layout is of a recovery that stopped half-way, and lacks values. */
  private Optional<Replica<ControlMachine, Reply>> newestStore() {
    return groups.all().stream()
        .filter(replica -> replica.machine() != null && replica.machine().layout().exists())
        .findFirst();
  }

  private Layout newestLayout() {
    return newestStore()
        .map(Replica::machine)
        .map(ControlMachine::layout)
        .filter(stored -> stored.version() > local.latest().version())
        .orElseGet(local::latest);
  }

  private Inheritance pieceAfter(String key) {
    return pieceOf(
        newestStore()
            .map(Replica::machine)
            .orElseThrow(() ->
                new UnavailableException(
                    env.self() + " no longer has a store of the control group"))
            .valuesAfter(key)
            .iterator());
  }

  /** The next values, as many as suit one message or log entry. */
  static Inheritance pieceOf(Iterator<StoredValue> values) {
    Inheritance.Builder piece = Inheritance.newBuilder();
    for (int bytes = 0; bytes < PIECE_BYTES && values.hasNext(); ) {
      StoredValue value = values.next();
      piece.addValues(value);
      bytes += value.getSerializedSize();
    }
    return piece.build();
  }
}

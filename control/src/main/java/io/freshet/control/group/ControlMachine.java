package io.freshet.control.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.consensus.StateMachine;
import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.control.Recoveries;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.CollectionDelta;
import io.freshet.control.wire.Command;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Inheritance;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.StoredValue;
import io.freshet.control.wire.Writes;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the control group replicates. All of it is held in memory too. */
public final class ControlMachine implements StateMachine<Reply> {
  private static final byte[] LAYOUT_KEY = {'l'};

  private final Loop loop;
  private final Executor worker;
  private final KeyValueStore store;
  private final long firstRevision;
  private final MetadataTable metadata = new MetadataTable();
  private final RecentDeltas recent = new RecentDeltas();

  private final List<KeyValueStore.Write> unwritten = new ArrayList<>();
  private Layout layout = Layout.NONE;
  private long applied;
  private boolean wasPurged;

  /**
   * @param worker a serial one, for the store
   * @param recovery the one that founded this group; 0 for a cluster's first
   */
  public ControlMachine(Loop loop, Executor worker, KeyValueStore store, long recovery) {
    this.firstRevision = Recoveries.firstCount(recovery);
    this.loop = loop;
    this.worker = worker;
    this.store = store;
    byte[] index = store.get(StateMachine.appliedIndexKey());
    applied = index == null ? 0 : Longs.fromByteArray(index);
    store.scan(new byte[] {1}, null, this::load);
  }

  /** A restarted keeper counts only once this group has taken a write. */
  @Override
  public boolean isVital() {
    return true;
  }

  private boolean load(byte[] key, byte[] value) {
    try {
      if (Arrays.equals(key, LAYOUT_KEY)) {
        layout = Layout.decode(value);

      } else {
        metadata.load(key, value);
      }
      return true;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the control group's store is damaged", e);
    }
  }

  /** That of the last entry, which is at or above that of every value. */
  public long revision() {
    return firstRevision + applied;
  }

  /** The values whose keys are above this one, in key order. */
  public Stream<StoredValue> valuesAfter(String key) {
    return metadata.under("", key);
  }

  public Layout layout() {
    return layout;
  }

  MetadataTable metadata() {
    return metadata;
  }

  List<Delta> deltasAfter(long version) {
    return recent.between(version, layout);
  }

  @Override
  public Reply apply(long index, ByteString entry) {
    applied = index;
    Command command;
    try {
      command = Command.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("entry " + index + " of the control log is damaged", e);
    }
    return switch (command.getKindCase()) {
      case CHANGE -> change(command.getChange());
      case WRITES -> writeMetadata(revision(), command.getWrites());
      case INHERITANCE -> inherit(command.getInheritance());

      case KIND_NOT_SET ->
          throw new IllegalStateException(
              "entry " + index + " of the control log is of a kind that this release lacks");
    };
  }

  /** The gaps enter the layout in the step that stores them, and so reach every node. */
  private Reply writeMetadata(long revision, Writes writes) {
    Reply reply = metadata.apply(revision, writes, this::mayExist);
    for (CollectionId id : layout.collectionIds()) {
      for (StoredValue gaps : metadata.get(id.metadataPrefix() + Metadata.GAPS)) {
        if (gaps.getRevision() == revision) {
          change(
              Layout.addTo(layout.change(), id, Delta.newBuilder().setGaps(gaps.getValue()).build())
                  .build());
        }
      }
    }
    return reply;
  }

  /** A late write of a dropped collection must leave nothing behind. */
  private boolean mayExist(String key) {
    return !key.startsWith(CollectionId.FOLDERS + "/")
        || layout.collections().values().stream()
            .anyMatch(part -> key.startsWith(part.id().metadataPrefix()));
  }

  private Reply inherit(Inheritance piece) {
    if (!layout.exists()) {
      piece.getValuesList().forEach(metadata::inherit);
      if (piece.hasLayout()) {
        layout = layout.with(piece.getLayout());
      }
    }
    return Reply.getDefaultInstance();
  }

  private Reply change(Delta delta) {
    boolean follows = delta.getVersion() == layout.version() + 1;
    if (follows) {
      layout = layout.with(delta);
      recent.add(delta);
      delta.getCollectionsList().stream()
          .filter(CollectionDelta::getDropped)
          .forEach(
              dropped -> metadata.deleteUnder(CollectionId.folderOf(dropped.getNumber()) + "/"));
    }
    return Reply.newBuilder().setAccepted(follows).build();
  }

  @Override
  public CompletableFuture<Void> writeBack() {
    List<KeyValueStore.Write> batch = new ArrayList<>(metadata.drain());
    batch.add(new KeyValueStore.Write(StateMachine.appliedIndexKey(), Longs.toByteArray(applied)));
    batch.add(new KeyValueStore.Write(LAYOUT_KEY, layout.encode()));

    return Futures.run(loop, worker, () -> write(batch));
  }

  /** As {@link KeyValueStore#purge}. It gives false if it has yet to apply a revision. */
  public CompletableFuture<Boolean> purgeOnceAt(long revision, Executor purging) {
    return revision() < revision
        ? completedFuture(false)
        : writeBack()
            .thenCompose(_ -> Futures.run(loop, purging, store::purge))
            .thenApply(_ -> {
              wasPurged = true;
              return true;
            });
  }

  /** Whether that has happened since the store was opened, as one is after it was copied. */
  public boolean wasPurged() {
    return wasPurged;
  }

  /** Runs on the worker. A batch that failed goes again with the next, so that none is skipped. */
  private void write(List<KeyValueStore.Write> batch) {
    Set<ByteString> keys =
        batch.stream().map(write -> ByteString.copyFrom(write.key())).collect(Collectors.toSet());
    unwritten.removeIf(write -> keys.contains(ByteString.copyFrom(write.key())));
    unwritten.addAll(batch);
    store.write(List.copyOf(unwritten));
    unwritten.clear();
  }

  @Override
  public CompletableFuture<Void> close() {
    return Futures.run(loop, worker, () -> {});
  }
}

package io.freshet.consensus;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/**
 * What a Raft group replicates. It runs on the loop, and keeps all its state in the one store that
 * it was made with, so that a copy of that store is a snapshot.
 *
 * @param <R> the result of applying an entry
 */
public interface StateMachine<R> {
  /**
   * The key under which a machine stores, as 8 big-endian bytes, the index of the last entry that
   * its store reflects. It goes in the same batch as that entry's effects. Keys that start with a 0
   * byte belong to consensus.
   */
  static byte[] appliedIndexKey() {
    return new byte[] {0, 'a'};
  }

  /**
   * Applies a committed entry, deterministically. Indexes rise, with gaps, from above the stored
   * one.
   */
  R apply(long index, ByteString entry);

  /**
   * Reads on workers what applying an entry will need. A follower applies it only once this has
   * completed on the loop. A leader applies at once, so whoever proposes should read first.
   */
  default CompletableFuture<?> readAhead(ByteString entry) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Whether it holds as much as it can that its store has yet to take. Its replica then neither
   * takes nor applies entries, and gives up leading. That must end without another entry, once the
   * store keeps up.
   */
  default boolean isFull() {
    return false;
  }

  /** Whether all its entries are {@link Urgency#VITAL}. They must be few and small. */
  default boolean isVital() {
    return false;
  }

  /**
   * Counts changes that would each cost a read of the disk if a restart had to replay them. Its
   * replica syncs the store as the count rises, which bounds that replay.
   */
  default long costlyChanges() {
    return 0;
  }

  /**
   * Writes every applied entry's effects to the store, without a sync. It completes on the loop.
   */
  CompletableFuture<Void> writeBack();

  /** Completes, on the loop, once the machine no longer uses its store. */
  CompletableFuture<Void> close();
}

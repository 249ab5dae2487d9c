package io.freshet.search.index.upkeep;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.apache.lucene.util.IOUtils;

/**
 * Counts an index's views, so that the searches which are running when it closes can end. Any
 * thread may call.
 */
public final class OpenViews {
  private final Executor background;
  private final List<Closeable> lingering = new ArrayList<>();
  private int count;
  private volatile boolean isClosing;
  private volatile boolean wasSearched;

  OpenViews(Executor background) {
    this.background = background;
  }

  public synchronized void add() {
    count++;
  }

  /** It is cheap enough for the loop. */
  public synchronized void remove() {
    if (--count == 0 && !lingering.isEmpty()) {
      List<Closeable> unread = List.copyOf(lingering);
      lingering.clear();
      try {
        background.execute(() -> IOUtils.closeWhileHandlingException(unread));
      } catch (RejectedExecutionException _) {
        IOUtils.closeWhileHandlingException(unread);
      }
    }
  }

  /** A search is about to begin. False if it may not, since the index has begun to close. */
  public boolean admitSearch() {
    wasSearched = true;
    return !isClosing;
  }

  public boolean isClosing() {
    return isClosing;
  }

  /** Whether a search has begun since the last call. It may overlook one. */
  public boolean takeWasSearched() {
    boolean was = wasSearched;
    wasSearched = false;
    return was;
  }

  /** Closes some files of a closing index, now or after its last view. */
  public void closeOnceUnread(Collection<? extends Closeable> files) throws IOException {
    synchronized (this) {
      isClosing = true;
      if (count > 0) {
        lingering.addAll(files);
        return;
      }
    }
    IOUtils.close(files);
  }
}

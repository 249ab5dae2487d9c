package io.freshet.server.backup.job;

import io.freshet.control.Metadata;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an attempt at a job leaves for the next, in the control group, until the job has ended. */
public final class Notebook {
  static final String PREFIX = "backup/notes/";
  private static final int PAGE = 100;

  private final Metadata metadata;
  private final String ofName;
  private final String ofJob;

  Notebook(Metadata metadata, String name, String id) {
    this.metadata = metadata;
    ofName = PREFIX + name + "/";
    ofJob = ofName + id + "/";
  }

  public <T> @Nullable T read(String key, Class<T> type) throws InterruptedException {
    return new Stored<>(metadata, ofJob + key, type).get();
  }

  public void write(String key, Record value) throws InterruptedException {
    Task.await(metadata.put(ofJob + key, Stored.encode(value)));
  }

  /** Also of what earlier jobs of the name have left. */
  void clear() throws InterruptedException {
    List<Metadata.Entry> page;
    do {
      page = Task.await(metadata.list(ofName, "", PAGE));
      for (Metadata.Entry entry : page) {
        Task.await(metadata.delete(entry.key()));
      }
    } while (!page.isEmpty());
  }
}

package io.freshet.sources.postgres.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.freshet.model.ItemId;
import io.freshet.sources.postgres.catalog.Table;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The rows that {@code RowFetcher} has lately been asked for. Staging has no value to amend for
 * them, and while one keeps changing, every fetch comes too late. So the reader of the log reads
 * them itself. Any thread may call.
 */
public final class OwedRows {
  private record Key(int group, @Nullable String id) {}

  private final Cache<Key, Boolean> lately =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofSeconds(5)).build();

  public void note(Table table, ItemId id) {
    lately.put(new Key(table.group().id(), id.toString()), true);
  }

  public boolean has(Table.Tuple row) {
    return lately.getIfPresent(new Key(row.table().group().id(), row.idText())) != null;
  }
}

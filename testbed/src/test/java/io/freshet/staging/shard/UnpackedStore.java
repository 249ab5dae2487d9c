package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.freshet.model.RowKeys;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.KeyValueStore;
import java.util.Random;

/** Shows a test what the store of a stopped replica holds in packed form. */
public record UnpackedStore(KeyValueStore store) {
  public Configuration configuration() {
    return Configuration.decode(
        ShardFormat.stateOf(store.get(ShardFormat.STATE_KEY)).getConfiguration());
  }

  public String largeValues() {
    StoredValues values = new StoredValues(store, 64 << 20, new Random(1));
    StringBuilder text = new StringBuilder();
    store.scan(
        RowKeys.firstLargeValue(),
        RowKeys.pastLastLargeValue(),
        (_, value) -> {
          text.append(new String(values.unpack(value).bytes(), ISO_8859_1));
          return true;
        });
    return text.toString();
  }
}

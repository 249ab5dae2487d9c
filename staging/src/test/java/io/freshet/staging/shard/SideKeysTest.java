package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.simulation.World;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SideKeysTest {
  private static final byte[] END = {'f' + 1};

  private final Environment env = new World(1).node("a").environment();
  private final KeyValueStore store = env.disk().openStore("shard");
  private final SideKeys keys = new SideKeys(store, env.meters().counter("reads"));

  private static byte[] key(int number) {
    return new byte[] {'f', (byte) number};
  }

  @Test
  void aListOfWorkIsRightWheneverItIsWrittenBack() {
    Random random = new Random(1);
    NavigableSet<Integer> listed = new TreeSet<>();
    List<KeyValueStore.Write> outgoing = null;
    for (int step = 0; step < 20_000; step++) {
      int number = random.nextInt(6);
      if (random.nextInt(3) == 0 && listed.add(number)) {
        keys.insert(key(number));
      } else if (listed.remove(number)) {
        keys.remove(key(number));
      } else if (outgoing == null) {
        outgoing = keys.takeChanged();
      } else {
        store.write(outgoing);
        keys.markStored();
        outgoing = null;
      }
      int from = random.nextInt(6);
      assertThat(keys.work(key(from), END, 10))
          .extracting(key -> (int) key[1])
          .containsExactlyElementsOf(listed.tailSet(from));
    }
  }

  @Test
  void theStoreIsNotAskedAgainForAListThatItLacks() {
    assertThat(keys.work(key(0), END, 10)).isEmpty();
    store.close();

    keys.insert(key(2));
    assertThat(keys.work(key(1), END, 10)).hasSize(1);
  }
}

package io.freshet.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final String ADMIN = Secrets.newKey();
  private static final Grant READER = new Grant("site", Set.of(Permission.SEARCH), Set.of());

  private final FakeMetadata metadata = new FakeMetadata();
  private long now;
  private final Keys here = new Keys(metadata, () -> now, Secrets.digest(ADMIN));
  private final Keys elsewhere = new Keys(metadata, () -> now, Secrets.digest(ADMIN));

  @Test
  void onlyTheDigestIsStored() {
    String secret = here.create(READER).join();
    assertThat(elsewhere.check(secret).join()).contains(READER);
    assertThat(metadata.entries.values())
        .noneMatch(entry -> entry.value().toStringUtf8().contains(secret));
  }

  @Test
  void revocationReachesANodeThatHasTheKeyCached() {
    String secret = here.create(READER).join();
    assertThat(elsewhere.check(secret).join()).isPresent();
    here.revoke("site").join();
    now += Keys.MAX_AGE.toNanos();
    assertThat(elsewhere.check(secret).join()).isEmpty();
  }

  @Test
  void requestsAndGuessesDoNotEachCostARead() {
    for (int request = 0; request < 1000; request++) {
      assertThat(here.check(ADMIN).join()).isPresent();
      assertThat(here.check("guess" + request).join()).isEmpty();
    }
    assertThat(metadata.reads).isEqualTo(1);
  }

  @Test
  void firstAdminKeyCanBeRevokedButNotAsTheLast() {
    assertThatThrownBy(() -> here.revoke("admin").join()).hasMessageContaining("last admin key");
    here.create(new Grant("ops", Set.of(Permission.ADMIN), Set.of())).join();
    here.revoke("admin").join();
    assertThat(elsewhere.check(ADMIN).join()).isEmpty();
  }

  @Test
  void knownKeysWorkWhileTheControlGroupIsAway() {
    String secret = here.create(READER).join();
    here.check(secret).join();
    metadata.down = true;
    now += Duration.ofMinutes(1).toNanos();
    assertThat(here.check(secret).join()).isPresent();
    assertThatThrownBy(() -> here.check("new").join())
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void keyRevokedDuringAnOutageIsRefusedOnceItEnds() {
    String secret = here.create(READER).join();
    elsewhere.check(secret).join();
    metadata.down = true;
    now += Keys.MAX_AGE.toNanos();
    elsewhere.check(secret).join();
    metadata.down = false;
    here.revoke("site").join();
    now += Duration.ofHours(1).toNanos();
    assertThat(elsewhere.check(secret).join()).isEmpty();
  }

  private static final class FakeMetadata implements Metadata {
    final SortedMap<String, Entry> entries = new TreeMap<>();
    boolean down;
    int reads;

    @Override
    public CompletableFuture<Optional<Entry>> get(String key) {
      return completedFuture(Optional.ofNullable(entries.get(key)));
    }

    @Override
    public CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
      reads++;
      return down
          ? failedFuture(new UnavailableException("down"))
          : completedFuture(List.copyOf(entries.values()));
    }

    @Override
    public CompletableFuture<Long> count(String prefix) {
      return completedFuture((long) entries.size());
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteString value) {
      entries.put(key, new Entry(key, value, 1));
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
      return completedFuture(entries.putIfAbsent(key, new Entry(key, value, 1)) == null);
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
      entries.remove(key);
      return completedFuture(null);
    }
  }
}

package io.freshet.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.control.NodeInfo;
import io.freshet.control.Role;
import io.freshet.control.recovery.Inherited;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class KeysTest {
  private static final String ADMIN = Secrets.newKey();
  private static final Grant READER = new Grant("site", Set.of(Permission.SEARCH), Set.of());
  private static final Grant OPERATOR = new Grant("ops", Set.of(Permission.ADMIN), Set.of());

  private final FakeMetadata metadata = new FakeMetadata();
  private final FakeMetadata ownLink = new FakeMetadata();
  private final World world = new World(1);
  private final SortedMap<NodeId, NodeInfo> nodes = new TreeMap<>();
  private final ClusterView view =
      new ClusterView() {
        @Override
        public ClusterMap map() {
          return new ClusterMap(1, "", nodes, List.of(), null, new TreeMap<>());
        }

        @Override
        public void watch(Consumer<ClusterMap> listener) {}
      };
  private final Keys here = start("here", ADMIN);
  private final Keys elsewhere = start("elsewhere", ADMIN);

  @Test
  void keyOfAnEarlierReleaseGetsItsMeaningBeforeTheConfigurationChanges() {
    String secret = here.create(FilterMeaningTest.grant("{'catalog.at':{'lte':'now'}}")).join();
    assertThat(elsewhere.check(secret).join().orElseThrow().meaning()).isNull();
    Configuration present = Configuration.parse(FilterMeaningTest.YAML);

    world.runFor(Keys.recordMeanings(ofDefault(metadata), present).join());

    assertThat(elsewhere.check(secret).join().orElseThrow().sight().types())
        .containsOnlyKeys("catalog.at");
    assertThat(Keys.recordMeanings(ofDefault(metadata), present).join()).isZero();
  }

  /** What a recovery does, from a surviving store that holds these values. */
  private void recover(Keys through, Grant operator, Map<String, Metadata.Entry> survived) {
    Inherited inherited = new Inherited(1);
    survived.forEach((key, entry) -> inherited.put(key, entry.value()));
    through.suspendAllBut(operator, inherited);
    metadata.entries.clear();
    inherited.list("").forEach(entry -> metadata.put(entry.key(), entry.value()).join());
    world.runFor(Keys.MAX_AGE);
  }

  @Test
  void aRecoverySuspendsEveryKeyButTheOperatorsUntilItIsResumed() {
    String reader = here.create(READER).join();
    String operator = here.create(OPERATOR).join();
    world.await(here.check(operator));

    recover(here, OPERATOR, Map.of());

    assertThat(world.await(elsewhere.check(operator))).contains(OPERATOR);
    for (String suspended : List.of(reader, ADMIN)) {
      assertThatThrownBy(() -> world.await(elsewhere.checkForRecovery(suspended)))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("keys resume");
    }
    // A second recovery does not take them for revoked.
    world.await(here.check(operator));
    recover(here, OPERATOR, Map.of());
    assertThat(here.list().join())
        .filteredOn(Keys.Listed::isSuspended)
        .map(key -> key.grant().name())
        .containsExactly("admin", "site");
    assertThat(Keys.export(ofDefault(metadata)).join()).containsOnlyKeys("ops", "site");
    assertThatThrownBy(() -> here.revoke("ops").join()).hasMessageContaining("last admin key");

    assertThat(here.resume("site").join()).isTrue();
    assertThat(here.resume("admin").join()).isTrue();
    assertThat(here.resume("other").join()).isFalse();
    world.runFor(Keys.MAX_AGE);
    assertThat(world.await(elsewhere.check(reader))).contains(READER);
    assertThat(world.await(elsewhere.check(ADMIN))).isPresent();
  }

  @Test
  void aRevocationThatTheSurvivorLacksBringsNoKeyBack() {
    String reader = here.create(READER).join();
    String operator = here.create(OPERATOR).join();
    Map<String, Metadata.Entry> survived = Map.copyOf(metadata.entries);
    world.await(here.check(operator));
    here.revoke("site").join();
    here.revoke("admin").join();

    recover(here, OPERATOR, survived);

    assertThat(here.list().join()).map(Keys.Listed::grant).containsExactly(OPERATOR);
    assertThat(here.resume("admin").join()).isFalse();
    assertThat(world.await(elsewhere.check(reader))).isEmpty();
    assertThat(world.await(elsewhere.check(ADMIN))).isEmpty();
  }

  @Test
  void aSuspendedKeyCanBeRevokedForGood() {
    String operator = here.create(OPERATOR).join();
    world.await(here.check(operator));
    recover(here, OPERATOR, Map.copyOf(metadata.entries));

    here.revoke("admin").join();
    world.runFor(Keys.MAX_AGE);

    assertThat(here.resume("admin").join()).isFalse();
    assertThat(world.await(elsewhere.check(ADMIN))).isEmpty();
  }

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
    world.runFor(Keys.MAX_AGE);
    assertThat(elsewhere.check(secret).join()).isEmpty();
  }

  @Test
  void revocationBindsANodeWhoseMachineWasSuspended() {
    String secret = here.create(READER).join();
    assertThat(elsewhere.check(secret).join()).isPresent();
    here.revoke("site").join();
    world.node("elsewhere").suspendFor(Duration.ofSeconds(16));
    assertThat(world.await(elsewhere.check(secret))).isEmpty();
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
  void newKeyWorksOnANodeThatHasJustReadTheKeys() {
    elsewhere.check(ADMIN).join();
    world.runFor(Duration.ofMillis(10));
    String secret = here.create(READER).join();
    assertThat(world.await(elsewhere.check(secret))).contains(READER);
  }

  @Test
  void steadyGuessingCostsAtMostTwentyReadsASecond() {
    for (int guess = 0; guess < 1000; guess++) {
      here.check("guess" + guess);
      world.runFor(Duration.ofMillis(1));
    }
    assertThat(metadata.reads).isBetween(1, 21);
  }

  @Test
  void firstAdminKeyCanBeRevokedButNotAsTheLast() {
    assertThatThrownBy(() -> here.revoke("admin").join()).hasMessageContaining("last admin key");
    here.create(OPERATOR).join();
    here.revoke("admin").join();
    assertThat(elsewhere.check(ADMIN).join()).isEmpty();
  }

  @Test
  void aRevokedKeyWhoseDigestIsInTheNodesFilesDoesNotComeBackAsTheFirst() {
    String secret = here.create(READER).join();
    here.create(OPERATOR).join();
    Keys renewed = start("renewed", secret);
    world.await(renewed.revoke("site"));
    world.runFor(Keys.MAX_AGE);
    assertThat(world.await(renewed.check(secret))).isEmpty();
    assertThat(renewed.list().join()).map(Keys.Listed::grant).containsExactly(OPERATOR);
  }

  @Test
  void aFirstAdminKeyStaysRevokedWhenThatOfNewCredentialsIsRevokedToo() {
    here.create(OPERATOR).join();
    here.revoke("admin").join();
    String renewed = Secrets.newKey();
    start("renewed", renewed).revoke("admin").join();

    FakeMetadata restored = new FakeMetadata();
    Map<String, JsonNode> exported = Keys.export(ofDefault(metadata)).join();
    Keys.restore(ofDefault(restored), exported.get("ops"), _ -> true).join();
    exported.values().forEach(key -> Keys.restore(ofDefault(restored), key, _ -> true).join());
    for (Metadata cluster : List.of(metadata, restored)) {
      for (String key : List.of(ADMIN, renewed)) {
        Keys keys = new Keys(world.node("later").restart(), view, cluster, Secrets.digest(key));
        assertThat(keys.check(key).join()).isEmpty();
      }
    }
  }

  @Test
  void aRestoredRevocationIsRefusedOnlyIfItEndsTheClustersOwnLastAdminKey() {
    here.create(OPERATOR).join();
    here.revoke("admin").join();
    Keys renewed = start("renewed", Secrets.newKey());
    world.await(renewed.revoke("ops"));
    JsonNode revocation =
        Keys.export(ofDefault(metadata)).join().get("admin/" + Secrets.digest(ADMIN));

    assertThat(Keys.restore(ofDefault(new FakeMetadata()), revocation, renewed::isFirstAdmin))
        .isCompletedWithValue(true);
    assertThat(Keys.restore(ofDefault(new FakeMetadata()), revocation, here::isFirstAdmin))
        .isCompletedExceptionally();
  }

  @Test
  void ofTwoRevocationsAtOnceOneLeavesTheLastAdminKey() {
    String secret = here.create(OPERATOR).join();
    metadata.writesWaitFor = new CompletableFuture<>();
    List<CompletableFuture<?>> both = List.of(here.revoke("admin"), elsewhere.revoke("ops"));
    metadata.writesWaitFor.complete(true);

    assertThat(both).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(Stream.of(ADMIN, secret).flatMap(key -> here.check(key).join().stream())).hasSize(1);
  }

  @Test
  void knownKeysWorkWhileTheControlGroupIsAway() {
    String secret = here.create(READER).join();
    here.check(secret).join();
    metadata.down = true;
    world.runFor(Duration.ofMinutes(1));
    assertThat(here.check(secret).join()).isPresent();
    assertThatThrownBy(() -> here.check("new").join())
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void keyRevokedDuringAnOutageIsRefusedOnceItEnds() {
    String secret = here.create(READER).join();
    elsewhere.check(secret).join();
    metadata.down = true;
    world.runFor(Keys.MAX_AGE);
    elsewhere.check(secret).join();
    metadata.down = false;
    here.revoke("site").join();
    world.runFor(Duration.ofHours(1));
    assertThat(elsewhere.check(secret).join()).isEmpty();
  }

  @Test
  void nodeThatIsCutOffFromTheControlGroupHearsOfARevocationFromAStagingNode() {
    String secret = here.create(READER).join();
    Keys gateway = new Keys(world.node("gateway").restart(), view, ownLink, Secrets.digest(ADMIN));
    join(Role.STAGING, "elsewhere");
    join(Role.GATEWAY, "gateway");
    ownLink.entries.putAll(metadata.entries);
    assertThat(gateway.check(secret).join()).isPresent();
    ownLink.down = true;
    world.network().isolate(new NodeId("here"));
    world.runFor(Duration.ofSeconds(5));
    assertThat(world.await(gateway.check(secret))).isPresent();

    assertThat(world.await(here.revoke("site")).orElseThrow()).contains(new NodeId("gateway"));
    world.runFor(Keys.MAX_AGE);

    assertThatThrownBy(() -> world.await(gateway.check(secret)))
        .isInstanceOf(UnavailableException.class);
    assertThat(world.await(gateway.check(ADMIN))).as("other keys go on").isPresent();
  }

  @Test
  void idleNodeDoesNotFallBackOnKeysRevokedLongBeforeAnOutage() {
    String secret = here.create(READER).join();
    elsewhere.check(secret).join();
    here.revoke("site").join();
    world.runFor(Duration.ofSeconds(45));
    metadata.down = true;
    assertThatThrownBy(() -> elsewhere.check(secret).join())
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void nodeThatRestartsDuringAnOutageKeepsToTheKeysThatItLastRead() {
    String secret = here.create(OPERATOR).join();
    here.revoke("admin").join();
    world.runFor(Duration.ofMinutes(1));
    metadata.down = true;
    join(Role.STAGING, "here");
    Keys restarted = start("elsewhere", ADMIN);
    assertThatThrownBy(() -> world.await(restarted.check(ADMIN)))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> world.await(restarted.checkForRecovery(ADMIN)))
        .isInstanceOf(UnavailableException.class);
    assertThat(world.await(restarted.check(secret))).contains(OPERATOR);
  }

  @Test
  void nodesThatAreCutOffTogetherCannotKeepEachOthersKeysAlive() {
    join(Role.STAGING, "here", "elsewhere");
    List<Keys> both = List.of(here, elsewhere);
    both.forEach(keys -> keys.check(ADMIN).join());
    metadata.down = true;
    for (Duration left = Keys.LEASE; left.isPositive(); left = left.minusSeconds(10)) {
      assertThat(both).allMatch(keys -> world.await(keys.check(ADMIN)).isPresent());
      world.runFor(Duration.ofSeconds(10));
    }
    both.forEach(this::assertServesOnlyRecovery);

    metadata.down = false;
    world.runFor(Duration.ofSeconds(1));
    assertThat(both).allMatch(keys -> world.await(keys.check(ADMIN)).isPresent());
  }

  @Test
  void theLeaseRunsOutWhileTheMachineIsSuspended() {
    here.check(ADMIN).join();
    metadata.down = true;
    world.node("here").suspendFor(Keys.LEASE.plusSeconds(1));
    assertServesOnlyRecovery(here);
  }

  @Test
  void pastTheLeaseOnlyTheAdminKeyOfTheCredentialsMayRecover() {
    String operator = here.create(OPERATOR).join();
    here.check(operator).join();
    metadata.down = true;
    world.runFor(Keys.LEASE.minusSeconds(10));
    here.requireMayRecover(world.await(here.checkForRecovery(operator)).orElseThrow());

    world.runFor(Duration.ofSeconds(20));
    Grant doubtful = world.await(here.checkForRecovery(operator)).orElseThrow();
    assertThatThrownBy(() -> here.requireMayRecover(doubtful))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("this node's credentials");
    here.requireMayRecover(world.await(here.checkForRecovery(ADMIN)).orElseThrow());

    String renewed = Secrets.newKey();
    Keys restarted = start("here", renewed);
    restarted.requireMayRecover(world.await(restarted.checkForRecovery(renewed)).orElseThrow());
  }

  @Test
  void aWrongWallClockRefusesNoKey() {
    for (int hours : new int[] {0, 1, -2, 1}) {
      world.node("here").jumpClock(Duration.ofHours(hours));
      assertThat(world.await(here.check(ADMIN))).isPresent();
    }
  }

  @Test
  void aRestartDoesNotRenewTheLease() {
    world.runFor(Duration.ofMinutes(1));
    metadata.down = true;
    world.runFor(Keys.LEASE);
    assertServesOnlyRecovery(start("elsewhere", ADMIN));
  }

  @Test
  void aPeerThatReachesTheControlGroupRenewsTheLease() {
    Keys gateway = new Keys(world.node("gateway").restart(), view, ownLink, Secrets.digest(ADMIN));
    join(Role.SEARCH, "elsewhere");
    gateway.check(ADMIN).join();
    ownLink.down = true;
    world.runFor(Keys.LEASE.multipliedBy(3));
    assertThat(world.await(gateway.check(ADMIN))).isPresent();
  }

  private void assertServesOnlyRecovery(Keys keys) {
    assertThatThrownBy(() -> world.await(keys.check(ADMIN)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("5 minutes");
    assertThat(world.await(keys.checkForRecovery(ADMIN))).isPresent();
  }

  private void join(Role role, String... names) {
    Stream.of(names)
        .map(NodeId::new)
        .forEach(id -> nodes.put(id, new NodeInfo(id, Set.of(role), "", "", true, false)));
  }

  @Test
  void newCredentialsShutOutTheFormerAdminKeyEvenDuringAnOutage() {
    world.runFor(Duration.ofMinutes(1));
    metadata.down = true;
    String renewed = Secrets.newKey();
    Keys restarted = start("elsewhere", renewed);
    assertThatThrownBy(() -> restarted.checkForRecovery(ADMIN).join())
        .hasCauseInstanceOf(UnavailableException.class);
    assertThat(restarted.checkForRecovery(renewed).join()).isPresent();
  }

  @Test
  void nodeWithANewFolderAcceptsNoKeyUntilItHasReadThem() {
    String secret = here.create(OPERATOR).join();
    here.revoke("admin").join();
    metadata.down = true;
    Keys fresh = start("fresh", ADMIN);
    assertThatThrownBy(() -> fresh.check(ADMIN).join())
        .hasCauseInstanceOf(UnavailableException.class);
    metadata.down = false;
    world.runFor(Duration.ofMillis(100));
    assertThat(world.await(fresh.check(ADMIN))).isEmpty();
    assertThat(world.await(fresh.check(secret))).contains(OPERATOR);
  }

  @Test
  void idleNodeDropsARevokedKeyAsSoonAsAnOutageEnds() {
    String secret = here.create(READER).join();
    elsewhere.check(secret).join();
    metadata.down = true;
    world.runFor(Keys.MAX_AGE);
    elsewhere.check(secret).join();
    metadata.down = false;
    here.revoke("site").join();
    world.runFor(Duration.ofMillis(500));
    assertThat(world.await(elsewhere.check(secret))).isEmpty();
  }

  @Test
  void aReadFromBeforeARevocationDoesNotBringTheKeyBack() {
    String secret = here.create(READER).join();
    join(Role.GATEWAY, "elsewhere");
    CompletableFuture<Boolean> slowRead = new CompletableFuture<>();
    metadata.readsWaitFor = slowRead;
    elsewhere.check(secret);
    metadata.readsWaitFor = completedFuture(true);

    assertThat(world.await(here.revoke("site")).orElseThrow()).as("unconfirmed").isEmpty();
    slowRead.complete(true);

    assertThat(world.await(elsewhere.check(secret))).isEmpty();
  }

  private Keys start(String node, String firstAdminKey) {
    return new Keys(world.node(node).restart(), view, metadata, Secrets.digest(firstAdminKey));
  }

  private static KeyRing ofDefault(Metadata metadata) {
    return KeyRing.of(metadata, CollectionId.DEFAULT, "");
  }

  private static final class FakeMetadata implements Metadata {
    final SortedMap<String, Entry> entries = new TreeMap<>();
    boolean down;
    int reads;
    long revisions;
    CompletableFuture<Boolean> readsWaitFor = completedFuture(true);
    CompletableFuture<Boolean> writesWaitFor = completedFuture(true);

    @Override
    public CompletableFuture<Optional<Entry>> get(String key) {
      return completedFuture(Optional.ofNullable(entries.get(key)));
    }

    @Override
    public CompletableFuture<List<Entry>> list(String prefix, String after, int limit) {
      reads++;
      List<Entry> found =
          entries.values().stream().filter(entry -> entry.key().startsWith(prefix)).toList();
      return down
          ? failedFuture(new UnavailableException("down"))
          : readsWaitFor.thenApply(_ -> found);
    }

    @Override
    public CompletableFuture<Long> count(String prefix) {
      return completedFuture((long) entries.size());
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteString value) {
      return writesWaitFor.thenRun(() -> entries.put(key, new Entry(key, value, ++revisions)));
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(String key, long revision, ByteString value) {
      return writesWaitFor.thenApply(_ -> {
        boolean expected = revision == (entries.containsKey(key) ? entries.get(key).revision() : 0);
        if (expected) {
          entries.put(key, new Entry(key, value, ++revisions));
        }
        return expected;
      });
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
      return writesWaitFor.thenRun(() -> entries.remove(key));
    }
  }
}

package io.freshet.server.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.control.recovery.Inherited;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.runtime.AgeClock;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The cluster's API keys, kept in the control group and cached on each node.
 *
 * <p>A request is checked against a copy at most {@link #MAX_AGE} old, so a revocation takes no
 * longer. A busy node refreshes its copy ahead of that, and an idle one now and then. While the
 * control group cannot be reached, the last copy stands for {@link #LEASE}, less what other nodes
 * know to be revoked. A node that has never read them accepts none: even the first admin key may
 * have been revoked.
 */
public final class Keys {
  public static final int MAX_KEYS = 1000;
  public static final String FIRST_ADMIN = "admin";

  /** How long a key works after the control group last vouched for it, here or to a peer. */
  public static final Duration LEASE = Duration.ofMinutes(5);

  static final Duration MAX_AGE = Duration.ofSeconds(2);

  /** It leaves a read the time in which a fleet's node finds another way to the control leader. */
  private static final Duration REFRESH_AGE = Duration.ofMillis(500);

  private static final Duration ASK_AGAIN_AGE = Duration.ofSeconds(1);

  /** Bounds the age of the copy that an outage leaves an idle node with. */
  private static final Duration IDLE_REFRESH = Duration.ofSeconds(30);

  /** An unknown key may be new, but guessing must not flood the control group with reads. */
  private static final Duration GAP_FOR_UNKNOWN_KEYS = Duration.ofMillis(50);

  /** Longer than a read takes to fail, so that a busy node's requests do not wait for each. */
  private static final Duration MAX_AGE_IN_OUTAGE = Duration.ofSeconds(30);

  private static final Duration RETRY = Duration.ofMillis(250);

  private static final String PREFIX = Metadata.API_KEYS + "v1/";

  /**
   * The digest of the admin key whose revocation was decided last. Each decision replaces it by
   * compare-and-set, once the one before has been carried out, so two cannot both miss the other.
   */
  private static final String LAST_REVOKED_ADMIN = Metadata.API_KEYS + "last-revoked-admin";

  /**
   * By digest, each key that a restore has brought: empty until the key is revoked here. So a later
   * run of the restore does not bring it again.
   */
  private static final String RESTORED = Metadata.API_KEYS + "restored/";

  private static final ByteString REVOKED_HERE = ByteString.copyFromUtf8("revoked");

  private static final String LAST_ADMIN = "this is the last admin key; create another one first";

  /**
   * @param suspended null unless a recovery has put it out of force, until an operator resumes it
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Stored(Grant grant, String digest, boolean revoked, @Nullable Boolean suspended) {
    Stored(Grant grant, String digest, boolean revoked) {
      this(grant, digest, revoked, null);
    }

    boolean rests() {
      return suspended != null;
    }

    boolean worksAsAdmin() {
      return grant.isAdmin() && !revoked && !rests();
    }

    Stored with(UnaryOperator<Grant> change) {
      return new Stored(change.apply(grant), digest, revoked, suspended);
    }

    Stored withSuspended(boolean is) {
      return new Stored(grant, digest, revoked, is ? true : null);
    }
  }

  /** A key that has not been revoked. */
  public record Listed(Grant grant, boolean isSuspended) {}

  /**
   * @param byDigest the keys that are in force
   */
  private record Copy(
      Map<String, Grant> byDigest, Map<String, Grant> suspended, long readAt, boolean reachable) {
    Set<String> unrevoked() {
      return Sets.union(byDigest.keySet(), suspended.keySet());
    }
  }

  private final Metadata metadata;
  private final Loop loop;
  private final AgeClock clock;
  private final Stored firstAdmin;
  private final SavedKeys saved;
  private volatile Copy copy;
  private CompletableFuture<Copy> refresh;
  private final Revocations revocations;
  private final KeyAges ages;

  /** Revoked since the last read began, which may therefore still find them. */
  private final Set<String> revokedDuringRead = new HashSet<>();

  /** While the control group is out of reach: the last question to the other nodes. */
  private CompletableFuture<Void> asking = CompletableFuture.allOf();

  /** When the last such question that has been answered was put. */
  private volatile long askedAt;

  public Keys(
      Environment environment, ClusterView cluster, Metadata metadata, String firstAdminDigest) {
    this.metadata = metadata;
    this.loop = environment.loop();
    clock = new AgeClock(loop);
    firstAdmin =
        new Stored(
            new Grant(FIRST_ADMIN, Set.of(Permission.ADMIN), Set.of()), firstAdminDigest, false);
    saved = new SavedKeys(environment, firstAdminDigest);
    copy =
        new Copy(
            saved.read(firstAdmin.grant()), Map.of(), clock.nanoTime() - MAX_AGE.toNanos(), true);
    refresh = completedFuture(copy);
    askedAt = copy.readAt();
    ages = new KeyAges(clock);
    revocations = new Revocations(environment, cluster, ages, new OwnKnowledge());
    loop.execute(() -> {
      // So that an outage soon after the first start finds keys saved.
      loop.schedule(MAX_AGE, this::refresh);
      loop.repeat(IDLE_REFRESH, this::refresh);
      loop.repeat(RETRY, this::retry);
    });
  }

  /**
   * Ends the use of a doubtful copy as soon as the control group answers, with no request's help.
   */
  private void retry() {
    if (!copy.reachable()) {
      refresh();
    }
  }

  /** Every node has the digest of the first admin key, and it lasts as long as the credentials. */
  public CursorSeal cursorSeal() {
    return new CursorSeal(firstAdmin.digest());
  }

  /** What the key may do; empty if it is unknown or revoked. Fails if that cannot be told. */
  public CompletableFuture<Optional<Grant>> check(String key) {
    String digest = Secrets.digest(key);
    return lookUp(digest)
        .thenApply(grant -> {
          if (grant.isPresent() && !isLeased(digest)) {
            throw pastLease(
                "Only status, metrics, vouch and, with the first admin key, recover work until it does");
          }
          return grant;
        });
  }

  /** As {@link #check}, but past the lease too, so that an operator can see and end an outage. */
  public CompletableFuture<Optional<Grant>> checkForRecovery(String key) {
    return lookUp(Secrets.digest(key));
  }

  /**
   * Refuses a key that {@link #checkForRecovery} took past its lease, unless it is the first admin
   * key. It may have been revoked, and a recovery would leave it as the only key in force.
   */
  public void requireMayRecover(Grant grant) {
    if (copy.byDigest().entrySet().stream()
        .filter(key -> key.getValue().equals(grant))
        .map(Map.Entry::getKey)
        .noneMatch(digest -> isFirstAdmin(digest) || isLeased(digest))) {
      throw pastLease(
          "Until it does, only the admin key of this node's credentials may run a recovery");
    }
  }

  private boolean isLeased(String digest) {
    return ages.of(digest).filter(age -> age.compareTo(LEASE) < 0).isPresent();
  }

  private static UnavailableException pastLease(String remedy) {
    return new UnavailableException(
        "the key cannot be checked, because this node has not heard from the control group in the last %d minutes, or since its start. %s"
            .formatted(LEASE.toMinutes(), remedy));
  }

  private CompletableFuture<Optional<Grant>> lookUp(String digest) {
    Copy known = copy;
    long now = clock.nanoTime();
    if (!known.byDigest().containsKey(digest)) {
      return readSince(now).thenCompose(_ -> findAmongPeers(digest));
    }
    long age = now - known.readAt();
    Duration maxAge = known.reachable() ? MAX_AGE : MAX_AGE_IN_OUTAGE;
    if (age >= maxAge.toNanos()) {
      return readSince(now - maxAge.toNanos() + 1).thenCompose(_ -> findAmongPeers(digest));
    }
    if (age >= REFRESH_AGE.toNanos()) {
      refresh();
    }
    return findAmongPeers(digest);
  }

  /** Looks in the copy. If that is doubtful, the other nodes must have been asked lately. */
  private CompletableFuture<Optional<Grant>> findAmongPeers(String digest) {
    Copy known = copy;
    long age = clock.nanoTime() - askedAt;
    CompletableFuture<Void> asked = CompletableFuture.allOf();
    if (!known.reachable()
        && known.byDigest().containsKey(digest)
        && age >= ASK_AGAIN_AGE.toNanos()) {
      CompletableFuture<Void> question = askPeers();
      asked = age >= MAX_AGE.toNanos() ? question : asked;
    }
    return asked.thenApply(_ -> find(copy, digest));
  }

  private synchronized CompletableFuture<Void> askPeers() {
    if (asking.isDone()) {
      long now = clock.nanoTime();
      asking = revocations.askAbout(copy.byDigest().keySet()).thenRun(() -> askedAt = now);
    }
    return asking;
  }

  private final class OwnKnowledge implements Revocations.Own {
    @Override
    public CompletableFuture<List<String>> lacking(List<String> digests) {
      return (copy.reachable() ? readSince(clock.nanoTime()) : completedFuture(copy))
          .thenApply(read ->
              digests.stream()
                  .filter(digest -> read.reachable() && !read.byDigest().containsKey(digest))
                  .toList());
    }

    @Override
    public void drop(List<String> digests) {
      synchronized (Keys.this) {
        revokedDuringRead.addAll(digests);
        Map<String, Grant> left = new HashMap<>(copy.byDigest());
        Map<String, Grant> suspended = new HashMap<>(copy.suspended());
        suspended.keySet().removeAll(digests);
        if (left.keySet().removeAll(digests)) {
          saved.save(left);
        }
        copy = new Copy(left, suspended, copy.readAt(), copy.reachable());
      }
    }
  }

  /** Makes a key, and gives its secret. Nothing can show the secret again. */
  public CompletableFuture<String> create(Grant grant) {
    String secret = Secrets.newKey();
    Stored key = new Stored(grant, Secrets.digest(secret), false);
    return readAll()
        .thenCompose(keys -> {
          if (keys.size() >= MAX_KEYS) {
            throw new InvalidInputException("a cluster may have at most " + MAX_KEYS + " keys");
          }
          return grant.name().equals(FIRST_ADMIN)
              ? completedFuture(false)
              : metadata.compareAndSet(PREFIX + grant.name(), 0, encode(key));
        })
        .thenApply(stored -> {
          if (!stored) {
            throw new InvalidInputException("the name " + Names.quote(grant.name()) + " is taken");
          }
          return secret;
        });
  }

  public CompletableFuture<List<Listed>> list() {
    return readAll()
        .thenApply(keys -> keys.stream().map(key -> new Listed(key.grant(), key.rests())).toList());
  }

  /**
   * A recovery may have missed a revocation, so it suspends every key but the operator's own. The
   * keys are those that the surviving store has, and those that this node last read.
   */
  public void suspendAllBut(Grant operator, Inherited inherited) {
    Map<String, Grant> lastRead = new HashMap<>(copy.suspended());
    lastRead.keySet().removeIf(revocations::knowsRevoked);
    lastRead.putAll(copy.byDigest());
    List<Stored> stored = inherited.list(PREFIX).stream().map(Keys::decode).toList();
    Set<String> marked =
        stored.stream().filter(Stored::revoked).map(Stored::digest).collect(Collectors.toSet());
    // By name. The later ones count.
    Map<String, Stored> keys = new HashMap<>(Map.of(FIRST_ADMIN, firstAdmin.withSuspended(true)));
    if (revocations.knowsRevoked(firstAdmin.digest())) {
      Stored mark = firstAdminsMark();
      inherited.put(placeOf(mark), encode(mark));
      keys.clear();
    }
    for (Stored key : stored) {
      if (!key.revoked() && !revocations.knowsRevoked(key.digest())) {
        keys.put(key.grant().name(), key.withSuspended(true));
      } else if (!key.revoked()) {
        inherited.delete(placeOf(key));
      }
    }
    lastRead.forEach((digest, grant) ->
        keys.put(
            grant.name(), new Stored(grant, digest, false).withSuspended(!grant.equals(operator))));
    for (Stored key : keys.values()) {
      if (marked.contains(key.digest()) || key.equals(firstAdmin)) {
        inherited.delete(placeOf(key));
      } else {
        inherited.put(placeOf(key), encode(key));
      }
    }
    inherited.delete(LAST_REVOKED_ADMIN);
  }

  /** Puts a suspended key back in force. Says whether there is a key of that name. */
  public CompletableFuture<Boolean> resume(String name) {
    return metadata
        .get(PREFIX + name)
        .thenCompose(found -> {
          Stored key = found.map(Keys::decode).orElse(null);
          if (key == null || !key.rests()) {
            return readAll()
                .thenApply(keys -> keys.stream().anyMatch(one -> one.grant().name().equals(name)));
          }
          // The first admin key is in force by having no entry.
          return name.equals(FIRST_ADMIN)
              ? metadata.delete(PREFIX + name).thenCompose(_ -> resume(name))
              : metadata
                  .compareAndSet(
                      PREFIX + name,
                      found.orElseThrow().revision(),
                      encode(key.withSuspended(false)))
                  .thenCompose(_ -> resume(name));
        });
  }

  /** Revokes a key, and names the nodes that did not confirm it. Empty if there is no such key. */
  public CompletableFuture<Optional<List<NodeId>>> revoke(String name) {
    return metadata
        .get(LAST_REVOKED_ADMIN)
        .thenCompose(last -> readAll().thenCompose(keys -> revoke(name, keys, last)));
  }

  private CompletableFuture<Optional<List<NodeId>>> revoke(
      String name, List<Stored> keys, Optional<Metadata.Entry> last) {
    Stored key =
        keys.stream().filter(one -> one.grant().name().equals(name)).findFirst().orElse(null);
    if (key == null) {
      return completedFuture(Optional.empty());
    }
    String decided = last.map(entry -> entry.value().toStringUtf8()).orElse("");
    if (!key.grant().isAdmin() || key.digest().equals(decided)) {
      return remove(key);
    }
    Stored unfinished =
        keys.stream().filter(one -> one.digest().equals(decided)).findFirst().orElse(null);
    if (keys.stream()
        .noneMatch(
            other -> other.worksAsAdmin() && !other.equals(key) && !other.equals(unfinished))) {
      throw new InvalidInputException(LAST_ADMIN);
    }
    if (unfinished != null) {
      return remove(unfinished).thenCompose(_ -> revoke(name));
    }
    return metadata
        .compareAndSet(
            LAST_REVOKED_ADMIN,
            last.map(Metadata.Entry::revision).orElse(0L),
            ByteString.copyFromUtf8(key.digest()))
        .thenCompose(first -> first ? remove(key) : revoke(name));
  }

  private CompletableFuture<Optional<List<NodeId>>> remove(Stored key) {
    String name = key.grant().name();
    // The digest in each node's files outlasts a stored key, so its revocation has to be
    // remembered.
    Stored mark = firstAdminsMark();
    CompletableFuture<Void> remembered =
        name.equals(FIRST_ADMIN) || key.digest().equals(mark.digest())
            ? metadata.put(placeOf(mark), encode(mark))
            : CompletableFuture.allOf();
    CompletableFuture<Void> revoked =
        remembered
            .thenCompose(_ -> name.equals(FIRST_ADMIN) ? remembered : barFromRestore(key))
            .thenCompose(_ -> metadata.delete(PREFIX + name));
    return revoked.thenCompose(_ -> revocations.announce(key.digest())).thenApply(Optional::of);
  }

  private Stored firstAdminsMark() {
    return new Stored(firstAdmin.grant(), firstAdmin.digest(), true);
  }

  /** Each set of credentials has a first key of the same name, and each may have been revoked. */
  private static String placeOf(Stored key) {
    return PREFIX + key.grant().name() + (key.revoked() ? "/" + key.digest() : "");
  }

  private CompletableFuture<Void> barFromRestore(Stored key) {
    String mark = RESTORED + key.digest();
    return metadata
        .get(mark)
        .thenCompose(found ->
            found.isEmpty() ? CompletableFuture.allOf() : metadata.put(mark, REVOKED_HERE));
  }

  /**
   * Stores what each key's filter means under a configuration that is about to be replaced.
   *
   * @return how long some node may still go by a key without that
   */
  public static CompletableFuture<Duration> recordMeanings(KeyRing ring, Configuration present) {
    Metadata metadata = ring.metadata();
    return metadata
        .list(PREFIX, "", 2 * MAX_KEYS)
        .thenCompose(entries ->
            Futures.all(
                entries.stream()
                    .filter(entry -> decode(entry).grant().reaches(ring))
                    .map(entry -> recordMeaning(metadata, entry, present))
                    .toList()))
        .thenApply(changed -> changed.contains(true) ? MAX_AGE : Duration.ZERO);
  }

  /**
   * Says whether the key changed. Only a revocation or the same record can have come between, so a
   * lost race needs no retry.
   */
  private static CompletableFuture<Boolean> recordMeaning(
      Metadata metadata, Metadata.Entry entry, Configuration present) {
    Stored key = decode(entry);
    Grant grant = key.grant();
    FilterMeaning meaning =
        grant.filter() == null ? null : grant.filterMeaning().leaving(grant.filter(), present);
    return meaning == null || meaning.equals(grant.meaning())
        ? completedFuture(false)
        : metadata
            .compareAndSet(
                entry.key(),
                entry.revision(),
                encode(
                    new Stored(
                        grant.withMeaning(meaning), key.digest(), key.revoked(), key.suspended())))
            .thenApply(_ -> true);
  }

  /** For a backup: by name, the roles and digest of each stored key that reaches the collection. */
  public static CompletableFuture<Map<String, JsonNode>> export(KeyRing ring) {
    return ring.metadata()
        .list(PREFIX, "", 2 * MAX_KEYS)
        .thenApply(entries ->
            entries.stream()
                // A restore must not suspend the key that it runs with.
                .filter(entry -> !entry.key().equals(PREFIX + FIRST_ADMIN))
                .filter(entry -> decode(entry).grant().reaches(ring))
                .collect(
                    Collectors.toMap(
                        entry -> entry.key().substring(PREFIX.length()),
                        entry ->
                            Json.MAPPER.readTree(
                                encode(decode(entry).with(Grant::unbound)).toByteArray()))));
  }

  public boolean isFirstAdmin(String digest) {
    return firstAdmin.digest().equals(digest);
  }

  /**
   * Stores an exported key for the collection that is restored, unless this cluster has revoked it.
   *
   * @param mayBeFirstAdmin whether a digest may be that of this cluster's own first key
   * @return false if another key has its name
   */
  public static CompletableFuture<Boolean> restore(
      KeyRing ring, JsonNode exported, Predicate<String> mayBeFirstAdmin) {
    Metadata metadata = ring.metadata();
    Stored key = Json.MAPPER.treeToValue(exported, Stored.class);
    if (key.grant() == null || key.digest() == null) {
      throw new InvalidInputException("a key needs its grant and its digest");
    }
    return metadata
        .list(PREFIX, "", 2 * MAX_KEYS)
        .thenCompose(entries -> {
          if (key.revoked()
              && mayBeFirstAdmin.test(key.digest())
              && entries.stream().map(Keys::decode).noneMatch(Stored::worksAsAdmin)) {
            throw new InvalidInputException(LAST_ADMIN);
          }
          String mark = RESTORED + key.digest();
          return metadata
              .compareAndSet(mark, 0, ByteString.EMPTY)
              .thenCompose(_ -> metadata.get(mark));
        })
        .thenCompose(mark ->
            mark.filter(entry -> entry.value().equals(REVOKED_HERE)).isPresent()
                ? completedFuture(true)
                : takeName(ring, key.with(grant -> grant.in(List.of(ring)))));
  }

  /** Says whether the key has its name now, which an earlier run may have given it. */
  private static CompletableFuture<Boolean> takeName(KeyRing ring, Stored key) {
    return ring.metadata()
        .compareAndSet(placeOf(key), 0, encode(key))
        .thenCompose(_ -> ring.metadata().get(placeOf(key)))
        .thenCompose(
            held -> held.isEmpty() ? completedFuture(true) : extend(ring, key, held.get()));
  }

  /**
   * Each collection's backup brings the key anew. A filter or a list of fields fits only one of
   * them.
   */
  private static CompletableFuture<Boolean> extend(KeyRing ring, Stored key, Metadata.Entry entry) {
    Stored held = decode(entry);
    boolean isSame = held.digest().equals(key.digest());
    if (!isSame || held.grant().reaches(ring)) {
      return completedFuture(isSame);
    }
    if (held.grant().filter() != null || held.grant().fields() != null) {
      return completedFuture(false);
    }
    return ring.metadata()
        .compareAndSet(
            entry.key(), entry.revision(), encode(held.with(grant -> grant.alsoIn(ring))))
        .thenCompose(won ->
            won
                ? completedFuture(true)
                : ring.metadata()
                    .get(entry.key())
                    .thenCompose(now ->
                        now.isEmpty() ? completedFuture(true) : extend(ring, key, now.get())));
  }

  private static Optional<Grant> find(Copy copy, String digest) {
    if (copy.suspended().containsKey(digest)) {
      // Its client should keep what it has to write, and try again.
      throw new UnavailableException(
          "the key has been suspended by a recovery of the control group, until an admin runs `freshet keys resume`");
    }
    Grant grant = copy.byDigest().get(digest);
    if (grant == null && !copy.reachable()) {
      throw new UnavailableException(
          "the key cannot be checked while the control group is out of reach");
    }
    return Optional.ofNullable(grant);
  }

  /** The result of a read that began at this time or later, or of one that failed. */
  private CompletableFuture<Copy> readSince(long time) {
    Copy known = copy;
    if (known.readAt() - time >= 0) {
      return completedFuture(known);
    }
    Duration wait = GAP_FOR_UNKNOWN_KEYS.minusNanos(clock.nanoTime() - known.readAt());
    return wait.isPositive()
        ? Futures.onLoop(loop, () -> Futures.delay(loop, wait).thenCompose(_ -> readSince(time)))
        : refresh()
            .thenCompose(fresh -> fresh.reachable() ? readSince(time) : completedFuture(fresh));
  }

  private synchronized CompletableFuture<Copy> refresh() {
    if (refresh.isDone()) {
      long startedAt = clock.nanoTime();
      revokedDuringRead.clear();
      refresh = readAll().handle((keys, _) -> adopt(keys, startedAt));
    }
    return refresh;
  }

  /**
   * @param read null if the read failed
   */
  private synchronized Copy adopt(@Nullable List<Stored> read, long readAt) {
    if (read == null) {
      copy = new Copy(copy.byDigest(), copy.suspended(), readAt, false);
      return copy;
    }
    Copy next =
        new Copy(
            byDigest(read, key -> !key.rests() && !revokedDuringRead.contains(key.digest())),
            byDigest(read, Stored::rests),
            readAt,
            true);
    saved.save(next.byDigest());
    ages.noteRead(next.byDigest().keySet(), readAt);
    revocations.noteRead(copy.unrevoked(), next.unrevoked());
    copy = next;
    return next;
  }

  private static Map<String, Grant> byDigest(List<Stored> keys, Predicate<Stored> wanted) {
    return keys.stream()
        .filter(wanted)
        .collect(Collectors.toUnmodifiableMap(Stored::digest, Stored::grant, (first, _) -> first));
  }

  /** The keys that are in force or suspended, by name. */
  private CompletableFuture<List<Stored>> readAll() {
    return metadata
        .list(PREFIX, "", 2 * MAX_KEYS)
        .thenApply(entries -> {
          List<Stored> keys = new ArrayList<>(entries.stream().map(Keys::decode).toList());
          if (keys.stream().noneMatch(key -> key.digest().equals(firstAdmin.digest()))) {
            keys.addFirst(firstAdmin);
          }
          // Credentials that have been replaced may have left their first key suspended.
          keys.removeIf(key ->
              key.revoked()
                  || (key.grant().name().equals(FIRST_ADMIN) && !isFirstAdmin(key.digest())));
          return keys;
        });
  }

  private static Stored decode(Metadata.Entry entry) {
    return Json.MAPPER.readValue(entry.value().toByteArray(), Stored.class);
  }

  private static ByteString encode(Stored key) {
    return ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(key));
  }
}

package io.freshet.server.routes.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.NodeId;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.security.FilterMeaning;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Keys;
import io.freshet.server.security.Permission;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Making, listing and revoking API keys. */
public final class KeyRoutes {
  private static final int MAX_GROUPS = 64;

  /** Every node reads all keys each second. */
  private static final int MAX_BOUND_CHARS = 4096;

  /** The others show staging's rows or the cluster's state, which no filter binds. */
  private static final Set<Permission> BINDABLE =
      EnumSet.of(Permission.SEARCH, Permission.HIDDEN, Permission.FEED);

  /** A key as users describe it. Its secret is shown once, when it is made. */
  private record Key(
      @Nullable String name,
      @Nullable List<String> roles,
      @Nullable List<String> groups,
      @Nullable ObjectNode filter,
      @Nullable List<String> fields,
      @Nullable List<String> collections) {}

  /**
   * @param suspended null unless it is
   */
  private record Listed(@JsonUnwrapped Key key, @Nullable Boolean suspended) {}

  /**
   * @param unconfirmed the nodes that may not have heard of it
   * @param refusedEverywhereBy when even a node that is cut off will have stopped taking the key
   */
  private record Revoked(String revoked, List<String> unconfirmed, Instant refusedEverywhereBy) {}

  private final @Nullable Keys keys;

  private final Backends backends;

  public KeyRoutes(Backends backends, @Nullable Keys keys) {
    this.backends = backends;
    this.keys = keys;
  }

  public List<Route> routes() {
    return List.of(
        Route.get(
            "/v1/keys",
            _ ->
                keys()
                    .list()
                    .thenApply(grants ->
                        Reply.value(Map.of("keys", grants.stream().map(this::listed).toList())))),
        Route.post(
            "/v1/keys",
            call -> call.body().thenCompose(body -> create(Bodies.read(body, Key.class)))),
        Route.delete("/v1/keys/{name}", call -> revoke(call.path("name"))),
        Route.post("/v1/keys/{name}/resume", call -> resume(call.path("name"))));
  }

  private CompletableFuture<Reply> create(Key key) {
    // An old map would bind the key to a collection that has been dropped since.
    return (key.collections() == null
            ? CompletableFuture.allOf()
            : backends.first().admin().catchUp())
        .thenCompose(_ -> {
          List<Backend> reached = reachedBy(key);
          return withMeaning(toGrant(key, reached), reached.getFirst());
        })
        .thenCompose(keys()::create)
        .thenApply(secret ->
            Reply.value(Map.of("key", secret)).withHeaders(Map.of("Cache-Control", "no-store")));
  }

  private List<Backend> reachedBy(Key key) {
    if (key.collections() == null) {
      return List.of(backends.first());
    }
    if (key.collections().isEmpty() || key.collections().size() > CollectionId.MOST) {
      throw new InvalidInputException(
          "\"collections\" must name 1 to " + CollectionId.MOST + " collections");
    }
    return key.collections().stream()
        .distinct()
        .map(name -> backends.named(String.valueOf(name), Grant.LOOPBACK))
        .toList();
  }

  private CompletableFuture<Grant> withMeaning(Grant grant, Backend backend) {
    ObjectNode filter = grant.filter();
    return filter == null
        ? CompletableFuture.completedFuture(grant)
        : backend
            .sources()
            .spell(
                backend.configuration(),
                spelling ->
                    grant.withMeaning(
                        FilterMeaning.of(filter, spelling.configuration(), spelling::hasEnded)));
  }

  private CompletableFuture<Reply> revoke(String name) {
    return keys()
        .revoke(name)
        .thenApply(unconfirmed -> {
          if (unconfirmed.isEmpty()) {
            throw unknown(name);
          }
          return Reply.value(
              new Revoked(
                  name,
                  unconfirmed.get().stream().map(NodeId::address).toList(),
                  Instant.now().plus(Keys.LEASE).plusSeconds(1).truncatedTo(ChronoUnit.SECONDS)));
        });
  }

  private CompletableFuture<Reply> resume(String name) {
    return keys()
        .resume(name)
        .thenApply(exists -> {
          if (!exists) {
            throw unknown(name);
          }
          return Reply.value(Map.of("resumed", name));
        });
  }

  private static Refusal unknown(String name) {
    return new Refusal(ErrorCode.NOT_FOUND, "there is no key named " + Names.quote(name));
  }

  private Listed listed(Keys.Listed key) {
    return new Listed(describe(key.grant()), key.isSuspended() ? true : null);
  }

  private static Grant toGrant(Key key, List<Backend> reached) {
    if (key.roles() == null || key.roles().isEmpty()) {
      throw new InvalidInputException("a key needs at least one of \"roles\"");
    }
    Set<Permission> permissions =
        key.roles().stream()
            .map(role -> Permission.parse(String.valueOf(role)))
            .collect(Collectors.toSet());
    List<String> groups = Objects.requireNonNullElse(key.groups(), List.of());
    if (permissions.contains(Permission.WRITE) == groups.isEmpty() || groups.size() > MAX_GROUPS) {
      throw new InvalidInputException(
          "the role write, and only that role, needs 1 to " + MAX_GROUPS + " \"groups\"");
    }
    groups.forEach(Call::groupName);
    if (permissions.contains(Permission.HIDDEN) && !permissions.contains(Permission.SEARCH)) {
      throw new InvalidInputException("the role hidden goes with the role search");
    }
    Grant grant =
        new Grant(
            Call.name("key", key.name()),
            permissions,
            Set.copyOf(groups),
            key.filter(),
            key.fields(),
            null);
    if (key.filter() != null || key.fields() != null) {
      checkBounds(grant, reached);
    }
    if (grant.isAdmin() && key.collections() != null) {
      throw new InvalidInputException(
          "an admin's key reaches every collection, so it takes no \"collections\"");
    }
    return grant.in(reached.stream().map(Backend::keyRing).toList());
  }

  private static void checkBounds(Grant grant, List<Backend> reached) {
    if (reached.size() > 1) {
      throw new InvalidInputException(
          "a key with a \"filter\" or \"fields\" can reach only one collection");
    }
    if (!BINDABLE.containsAll(grant.permissions())) {
      throw new InvalidInputException(
          "a key with a \"filter\" or \"fields\" can have only the roles search, hidden and feed");
    }
    if ((grant.filter() + " " + grant.fields()).length() > MAX_BOUND_CHARS) {
      throw new InvalidInputException(
          "a key's \"filter\" and \"fields\" may have at most " + MAX_BOUND_CHARS + " characters");
    }
    grant.sight().check(reached.getFirst().configuration());
  }

  private Key describe(Grant grant) {
    return new Key(
        grant.name(),
        grant.permissions().stream().sorted().map(Permission::label).toList(),
        grant.groups().stream().sorted().toList(),
        grant.filter(),
        grant.fields(),
        grant.collections() == null
            ? null
            : grant.collections().entrySet().stream().map(this::describe).sorted().toList());
  }

  private String describe(Map.Entry<String, String> bound) {
    Backend now = backends.find(bound.getValue());
    return bound.getValue()
        + (now != null && now.keyRing().id().equals(bound.getKey()) ? "" : " (dropped)");
  }

  private Keys keys() {
    if (keys == null) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "this node runs on loopback without credentials, so it checks no keys");
    }
    return keys;
  }
}

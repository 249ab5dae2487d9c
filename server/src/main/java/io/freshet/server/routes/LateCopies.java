package io.freshet.server.routes;

import static java.util.Map.entry;

import io.freshet.server.http.Route;
import io.vertx.core.http.HttpMethod;
import java.util.Map;

/** What keeps a late or repeated copy of each route's request from doing harm. */
enum LateCopies {
  /** It changes nothing, or what it carries orders it against all later changes. */
  ARE_HARMLESS,
  /** It takes a turn among all commands, so none takes effect after a later one. */
  LOSE_THEIR_TURN,
  /** The endpoint checks the revision itself, or must work without the control group. */
  ARE_DROPPED_AFTER_A_PAUSE;

  private static final Map<String, LateCopies> BY_ROUTE =
      Map.ofEntries(
          entry("POST /v1/changes", ARE_HARMLESS),
          entry("POST /v1/search", ARE_HARMLESS),
          entry("POST /v1/searches", ARE_HARMLESS),
          entry("POST /v1/collections/{collection}/searches", ARE_HARMLESS),
          entry("POST /v1/reloads", ARE_HARMLESS),
          entry("POST /v1/load/begin", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/load/finish", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/sweep", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/audit", ARE_HARMLESS),
          entry("POST /v1/audit/sources", ARE_HARMLESS),
          entry("PUT /v1/jobs/{name}", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/jobs/{name}/cancel", ARE_DROPPED_AFTER_A_PAUSE),
          entry("PUT /v1/config", LOSE_THEIR_TURN),
          entry("POST /v1/config/plan", ARE_HARMLESS),
          entry("POST /v1/config/rollback", LOSE_THEIR_TURN),
          entry("POST /v1/config/rollback/plan", ARE_HARMLESS),
          entry("POST /v1/config/switch", LOSE_THEIR_TURN),
          entry("POST /v1/config/switch/plan", ARE_HARMLESS),
          entry("DELETE /v1/config/change", LOSE_THEIR_TURN),
          entry("POST /v1/erasure", ARE_HARMLESS),
          entry("POST /v1/erasure/{id}", LOSE_THEIR_TURN),
          entry("POST /v1/release/{id}", LOSE_THEIR_TURN),
          entry("PUT /v1/nodes/{node}/drain", LOSE_THEIR_TURN),
          entry("DELETE /v1/nodes/{node}/drain", LOSE_THEIR_TURN),
          entry("PUT /v1/copies", LOSE_THEIR_TURN),
          entry("PUT /v1/shards", LOSE_THEIR_TURN),
          entry("POST /v1/node/vouch", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/recovery", ARE_DROPPED_AFTER_A_PAUSE),
          entry("POST /v1/keys/{name}/resume", LOSE_THEIR_TURN),
          entry("POST /v1/upgrade/finish", LOSE_THEIR_TURN),
          entry("POST /v1/sources/{source}/resume", LOSE_THEIR_TURN),
          entry("POST /v1/sources/{source}/accept-gap", LOSE_THEIR_TURN),
          entry("DELETE /v1/sources/{source}/dead-letters", LOSE_THEIR_TURN),
          entry("POST /v1/sources/{source}/dead-letters/replay", LOSE_THEIR_TURN),
          entry("POST /v1/backup/jobs", LOSE_THEIR_TURN),
          entry("PUT /v1/backup/restore", LOSE_THEIR_TURN),
          entry("PUT /v1/backup/restore/rows", ARE_HARMLESS),
          entry("PUT /v1/backup/restore/parts", ARE_HARMLESS),
          entry("PUT /v1/backup/state", LOSE_THEIR_TURN),
          entry("DELETE /v1/collections/{collection}", LOSE_THEIR_TURN),
          entry("POST /v1/keys", LOSE_THEIR_TURN),
          entry("DELETE /v1/keys/{name}", LOSE_THEIR_TURN));

  /** It throws for a route that may change something and is not listed. */
  static LateCopies of(Route route) {
    String name = route.method().name() + " " + route.path();
    LateCopies copies = route.method().equals(HttpMethod.GET) ? ARE_HARMLESS : BY_ROUTE.get(name);
    if (copies == null) {
      throw new IllegalStateException("nothing says what a late copy of " + name + " does");
    }
    return copies;
  }
}

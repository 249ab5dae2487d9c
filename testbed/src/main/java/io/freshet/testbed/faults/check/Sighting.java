package io.freshet.testbed.faults.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Angle;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Reel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a reply says of one {@link Reel}, be it only by leaving it out.
 *
 * @param fits the states of the reel in which that is the right thing to say
 */
record Sighting(String id, String text, Predicate<Reel> fits) {
  private static final Map<String, String> IDS_BY_DIGEST =
      Maps.uniqueIndex(Reel.IDS, id -> Hashing.sha256().hashString(id, UTF_8).toString());

  /** What would be wrong at any time goes straight to the findings. */
  static List<Sighting> allIn(Event.Look look, Findings findings) {
    Reading reading = new Reading(look, look.request(), findings, new ArrayList<>());
    reading.read(look.json());
    return reading.sightings();
  }

  private record Reading(
      Event.Look look, Event.Look.Request request, Findings findings, List<Sighting> sightings) {
    void read(JsonNode reply) {
      List<String> one = List.of(request.id());
      switch (request.angle()) {
        case GET -> leftOut(one, look.status() == 200 ? List.of(record(reply)) : List.of());
        case FEED -> reply.path("entries").forEach(this::entry);
        case BY_ID, PIN -> page(reply, one);
        case FACET -> buckets(reply.at("/facets/reel.mark/buckets"), "value", "count");
        case BUCKETS ->
            buckets(
                reply.at("/aggregations/all/buckets/0/aggregations/marks/buckets"), "key", "count");
        case OPENSEARCH -> buckets(reply.at("/aggregations/all/marks/buckets"), "key", "doc_count");
        case SUGGESTION ->
            inSight(
                request.id(),
                reply.path("suggestion").asString("").equals(Reel.word(request.id())));
        case NEIGHBOURS -> page(reply, List.of());
        case NEIGHBOURS_OF_ITEM -> {
          page(reply, List.of());
          if (!reply.path("hits").isEmpty()) {
            inSight(request.id(), true);
          }
        }
        case SEVERAL -> {
          page(reply.at("/results/0"), Reel.IDS);
          require(
              reply
                  .at("/results/0/hits")
                  .findValues("groups")
                  .equals(reply.at("/results/1/hits").findValues("groups")),
              Promise.EXACT_CUT,
              reply);
        }
        case WORDS_OF_DEAL -> {
          if (request.reader().mayRead("deal", "terms")) {
            page(reply, Reel.IDS);
          } else {
            require(
                reply.path("hits").isEmpty() && reply.path("total").asInt(0) == 0,
                Promise.SIGHT,
                reply);
          }
        }
        default -> page(reply, Reel.IDS);
      }
    }

    private void page(JsonNode page, List<String> askedFor) {
      List<String> shown = page.path("hits").valueStream().map(this::record).toList();
      require(page.path("total").asInt(shown.size()) == shown.size(), Promise.SIGHT, page);
      leftOut(askedFor, shown);
    }

    private void leftOut(List<String> askedFor, List<String> shown) {
      require(shown.stream().distinct().count() == shown.size(), Promise.TRUE_ANSWERS, shown);
      askedFor.stream().filter(id -> !shown.contains(id)).forEach(id -> inSight(id, false));
    }

    private void inSight(String id, boolean is) {
      sightings.add(new Sighting(id, is ? "as there" : "as missing", reel -> sees(reel) == is));
    }

    private boolean sees(Reel reel) {
      return Reel.IDS.contains(reel.id())
          && request.reader().sees(reel, request.withHidden() || request.angle() == Angle.FEED);
    }

    private void entry(JsonNode entry) {
      if (!entry.has("id_sha256")) {
        record(entry);
        return;
      }
      require(entry.size() == 2 && entry.has("visibility"), Promise.SIGHT, entry);
      String id = IDS_BY_DIGEST.get(entry.path("id_sha256").asString());
      if (id != null) {
        inSight(id, false);
      }
    }

    private void buckets(JsonNode buckets, String key, String count) {
      leftOut(Reel.IDS, buckets.valueStream().map(one -> bucket(one, key, count)).toList());
    }

    private String bucket(JsonNode bucket, String key, String count) {
      List<String> mark = Splitter.on('@').splitToList(bucket.path(key).asString());
      String id = mark.getFirst();
      long edition = Long.parseLong(mark.getLast());
      Predicate<Reel> fits = reel -> reel.edition() == edition && sees(reel);
      boolean isEverSeen = fits.test(new Reel(id, edition)) || fits.test(new Reel(id, edition + 1));
      require(isEverSeen && bucket.path(count).asInt() == 1, Promise.SIGHT, bucket);
      if (isEverSeen) {
        sightings.add(new Sighting(id, "in edition " + edition, fits));
      }
      return id;
    }

    /** Gives its id. */
    private String record(JsonNode record) {
      JsonNode groups = record.path("groups");
      String id = record.path("id").asString();
      long edition = groups.at("/catalog/fields/rank").asLong(0);
      long network = groups.at("/network/fields/rank").asLong(new Reel(id, edition).networkRank());
      // The feed reads an item and its parents at two moments, so each must fit a step by itself.
      Reel reel =
          request.angle() == Angle.FEED
              ? new Reel(id, edition, network)
              : new Reel(id, Math.max(edition, network));
      boolean marked =
          record.path("hidden").asBoolean(false)
              || record.path("visibility").asString("").equals("hidden");
      if (sees(reel) && marked == reel.isHidden() && hasOnlyReadable(groups, reel)) {
        requireWhole(record, reel);
        if (request.angle() == Angle.FEED) {
          sightings.add(new Sighting(id, "as " + reel, it -> it.edition() == edition));
          sightings.add(new Sighting(id, "as " + reel, it -> it.networkRank() == network));
        } else {
          sightings.add(new Sighting(id, "as " + reel, reel::equals));
        }
      } else {
        require(false, Promise.SIGHT, record);
      }
      return id;
    }

    private boolean hasOnlyReadable(JsonNode groups, Reel reel) {
      ObjectNode readable = request.reader().partOf(reel);
      return groups
          .propertyStream()
          .allMatch(group ->
              readable.has(group.getKey())
                  && readable
                      .path(group.getKey())
                      .propertyNames()
                      .containsAll(group.getValue().path("fields").propertyNames()));
    }

    private void requireWhole(JsonNode record, Reel reel) {
      request
          .reader()
          .partOf(reel)
          .forEachEntry((name, fields) -> {
            JsonNode group = record.path("groups").path(name);
            Promise promise =
                switch (name) {
                  case "digest" -> Promise.DERIVED;
                  case "channel", "network" -> Promise.LINKS;
                  default -> Promise.TOGETHER;
                };
            boolean mayBePending =
                promise == Promise.DERIVED || (promise == Promise.LINKS && reel.readsParents());
            require(
                group.has("pending")
                    ? mayBePending && !look.last() && !group.has("fields")
                    : group.path("fields").equals(fields),
                promise,
                record);
          });
    }

    private void require(boolean holds, Promise promise, Object shown) {
      if (!holds) {
        findings.add(promise, look + " shows " + shown);
      }
    }
  }
}

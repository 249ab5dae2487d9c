package io.freshet.server.warm;

import io.freshet.model.json.Json;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** Makes the requests that are neither changes nor searches, each kind in its turn. */
final class SampleReads {
  private static final int ITEMS = 20;

  private final StageDoor door;
  private final RandomGenerator random;
  private String noticesCursor = "";
  private String recordsCursor = "";
  private int turn;

  SampleReads(StageDoor door, RandomGenerator random) {
    this.door = door;
    this.random = random;
  }

  byte[] next() throws IOException {
    String item = SampleChanges.id(random.nextInt(ITEMS));
    return switch (turn++ % 8) {
      case 0 -> door.get("/v1/staging/" + item);
      case 1 -> door.get("/v1/items/" + item);
      case 2 -> {
        String fence = Json.readTree(door.get("/v1/fence")).path("fence").asString();
        yield door.get("/v1/cut?wait_for=" + fence);
      }
      case 3 -> door.get("/v1/status");
      case 4 -> {
        byte[] page = door.get("/v1/feed/notices?limit=100" + noticesCursor);
        noticesCursor = cursorOf(page);
        yield page;
      }
      case 5 -> {
        byte[] page = door.get("/v1/feed/records?limit=50" + recordsCursor);
        recordsCursor = cursorOf(page);
        yield page;
      }
      case 6 -> door.get("/v1/explain/" + item);
      default -> door.get("/v1/cut");
    };
  }

  private static String cursorOf(byte[] page) {
    return "&cursor=" + Json.readTree(page).path("cursor").asString();
  }
}
